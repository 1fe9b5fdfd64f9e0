# A task under `apptainer --compat` silently missed a file

Found by a tester (a model), area `clients`.

**Symptom.** A task did not find a settings file of the image and used its default, and `map` exited 0.

**Cause.** The container's root is then a FUSE mount that only its own user namespace can search. The command took `EACCES` for the end of
the container, and skipped the comparison of the tasks' files.

**Fix.** For each file that a task has missed, a child process enters that namespace and looks for it. The job fails if the file is there.
Directories and contents [followed later](task_misses_directory_of_fuse_container.md).

**Test.** `test_task_cannot_miss_a_file_below_a_fuse_root`, seen to fail on the old code.
