# A task that was computed again could read another version of a file

Found by a tester (a model) of the clients.

**Symptom.** A shared file was replaced after the first runs of its readers, and a clone's host was then lost. `map --sort` exited 0 with records of both versions.

**Cause.** The assembler compared the files of only the first run that it took of each task. A later run replaced that run's output without a comparison.

**Fix.** The driver loads and compares the details of each repeated run before the controller gets its result. Details that cannot be loaded count as a lost output.

**What failed.** The first version compared only runs whose checksum differed. That checksum covers names, flags and positions, but no tags, and the new test still failed.

**Cost.** One small read for each repeated task.

**Test.** `test_task_that_is_computed_again_is_compared`. Two tests of the sort had changed their program's alignments by creating a file, which now fails the job as documented.
They create a directory instead, with the same assertions.
