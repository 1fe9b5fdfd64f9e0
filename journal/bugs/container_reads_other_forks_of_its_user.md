# A container with the daemon's sockets reaches its user's other forks

Found by a tester (a model), area `documented`: `container_reads_other_forks_of_its_user`.

**Symptom.** With `/run/flockfork` bound, `flockfork results` in a container returned the result of a fork from outside it.

**Cause.** `admin.sock` authorizes by user, which is what the documents promise.

**Fix.** A fork's record has the ID of its parent's container, and a caller in a container reaches only the forks with its own ID. A container is
another user namespace, PID namespace or root directory. A mount namespace alone is none, because Slurm and systemd give one to ordinary jobs.

| ID | Outcome |
|---|---|
| The inode number of a namespace | Rejected: the kernel gives it to the next container |
| A unique mount or namespace ID | Rejected: Linux 6.1 has none |
| The boot ID, PID and start time of the oldest ancestor in the container | Chosen |

`map --parent` in a container follows a fork that a process outside has made. Writing the submitter into that record would collide with the
commit, and asking the queue's host would add a call to every start. So a queue's ID consists of a nonce and a 32-bit hash of that nonce and
its owner's container, and a fork belongs to that container too.

**Cost.** A workflow must run `wait` and `results` outside its containers, or in the one that forked. In a container without a PID namespace, a
process whose ancestor has exited counts as another container. The use of parents outside, and with it the hash, was [removed later](container_uses_parents_outside.md).

**Tests.** `test_container_reaches_only_its_own_forks` and `test_container_reaches_its_job_of_a_resident_parent_outside`.
