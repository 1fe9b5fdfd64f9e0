# Task repeats on host where it crashed

Found by a tester (a model), area `core`.

**Symptom.** One clone host lacks a mount of files.host_paths, in which each task opens a file. A task that has crashed there runs there again until the job fails, although two healthy hosts run the job.

**Cause.** By reading, in `src/tasks/task_scheduler.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/task_repeats_on_host_where_it_crashed.sh`, an expected failure.
