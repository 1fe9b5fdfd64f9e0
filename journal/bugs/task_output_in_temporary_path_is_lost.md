# A task's output at a temporary path was lost

Found by the review of the documents of 0.4.0.

**Symptom.** With `--collect-directory`, a file that a task left at a `mktemp` path stayed on its host, or ended with a
container's tmpfs.

**Cause.** Nothing tells a forgotten temporary file from an output.

**Fix.** Such files are collected. The guard sends the worker each temporary entry with a descriptor of its directory,
which also reaches a private tmpfs. Failing the job would end programs that only forget their files. Cost: those files
count against the 1 GiB of a task. Without `--collect-directory`, temporary files remain the documented exception.

**Test.** `test_temporary_files_that_a_task_leaves_are_collected`. Seen to fail on the old code.
