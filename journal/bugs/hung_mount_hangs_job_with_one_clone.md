# Hung mount hangs job with one clone

Found by a tester (a model), area `core`.

**Symptom.** The only clone of a job with --clones 1 runs on a host whose mount hangs. The job waits forever beside an idle, healthy host.

**Cause.** A slow task is repeated only on another clone, and `--clones 1` allows none.

**Open.** No fix was built. A further clone for an overdue task would exceed `--clones` in every job with long tasks. A worker that leaves its host when a task blocks in the kernel
would also do so while a served file's host or the file server itself is down, which must only delay the job. A fix needs a probe of that mount that succeeds on another host, as for a job's controller.

**Test.** `tests/known_bugs/jobs/hung_mount_hangs_job_with_one_clone.sh`, an expected failure.
