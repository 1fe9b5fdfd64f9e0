# An attached job failed when etcd was restored under its daemon

Found by two testers (models), areas `replicas` and `operator`. The first report was overlooked.

**Symptom.** 10 of 15 attached jobs that ran through the documented restore exited 1 with "etcd has returned to an earlier state". It was a regression: the jobs of `3e673cad` continued.

**Cause.** The daemon exits at a rollback, but first syncs a note of it. Meanwhile its other threads returned the error to their clients, which took it for a permanent one.

**Fix.** No call returns that error before the rollback's handler has returned, which in the daemon is never.

**Test.** `NoCallReportsARollbackBeforeTheHandlerHasReturned`.
