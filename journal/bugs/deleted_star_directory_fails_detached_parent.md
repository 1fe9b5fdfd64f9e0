# Deleting STAR's temporary directory failed all jobs of its detached parent

Found by a tester (a model) of the clients.

**Symptom.** A plain STAR run deleted `_STARtmp` in the parent's shared working directory. Each later task failed with `cannot create .../Unmapped.out.mate0.thread0`.

**Cause.** A task creates a private copy of each file that was open for writing at the fork point, and relied on the shared directory.

**Fix.** It also creates a missing directory of such a file, in its private layer.

**Test.** `test_task_writes_to_an_inherited_file_whose_directory_was_deleted`.

**Cost.** One `access` for each such file and task.
