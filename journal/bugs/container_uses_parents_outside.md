# Container uses parents outside

Found by a tester (a model), area `limits`.

**Symptom.** A container that has the daemon's sockets, but not a private directory, lists its user's resident parent outside and runs a job on it. The output has the sequence names of a reference in that directory, and alignments to it.

**Cause.** By reading, in `admin/admin_session.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/container_uses_parents_outside.sh`, an expected failure.
