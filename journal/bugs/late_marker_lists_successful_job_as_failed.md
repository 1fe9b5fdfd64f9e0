# A successful job's fork was listed as failed

Found by the promise checker, for two jobs of one `detached-mixed` episode. Both outputs were right.

**Symptom.** The jobs completed and exited while their host could not reach etcd. The host was killed 0.4 s after it had regained etcd. Their forks became `failed`, not `succeeded` or `unknown`.

**Cause**, by reading. The daemon had chosen the outcome `TASKS_FINISHED` before it waited for etcd. It then wrote that, and created a confirmation marker that the
exited owner could no longer set. The janitor takes an unset marker for a failed owner.

**Fix.** The outcome is chosen after the record has been read. No test forces the kill between the two writes, so the cause is not confirmed.
