# A container with the daemon's sockets reaches its user's other forks (open)

Found by a tester (a model), area `documented`: `container_reads_other_forks_of_its_user`.

**Symptom.** With `/run/flockfork` bound, `flockfork results` in a container returned the result of a fork from outside it.

**Cause.** `admin.sock` authorizes by user, which is what the documents promise.

**Fix.** None was built. Limiting a container to its own forks would break `flockfork wait` and `results` in a workflow whose steps have
separate containers, and `map --parent`. Apptainer gets only `guest.sock` if `flockfork` runs outside it.

**Test.** `tests/known_bugs/scripts/container_reads_other_forks_of_its_user.sh` exits 1, and its control 0.
