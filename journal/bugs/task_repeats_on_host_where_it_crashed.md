# Task repeats on host where it crashed

Found by a tester (a model), area `core`.

**Symptom.** One clone host lacks a mount of files.host_paths, in which each task opens a file. A task that has crashed there runs there again until the job fails, although two healthy hosts run the job.

**Cause.** The scheduler gave a crashed task to the first free slot, which is the one that it has just left.

**Fix.** A task waits for a worker on which it has not crashed. Up to eight such tasks are skipped, so that they do not block the others.
The first version waited without a limit, and the simulation with hung workers never ended. The wait now ends after four median task times, at least 10 s, or 2 minutes before any task has finished.

**Cost.** A task that crashes everywhere fails its job up to that much later for each attempt.

**Test.** `CrashedTaskWaitsForAnotherWorkerWithoutBlockingLaterTasks`.
