# Detached job misses mount added after serve

Found by a tester (a model), area `jobs`.

**Symptom.** The workers of a detached job have the mounts of the parent's capture, and must open the input themselves. If all hosts have mounted the input's file system since `serve --detach`, as for a new project or an automount, `map --detach` prints a job ID and the job fails. It succeeds without --detach.

**Cause.** Not located.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/detached_job_misses_mount_added_after_serve.sh`, an expected failure.
