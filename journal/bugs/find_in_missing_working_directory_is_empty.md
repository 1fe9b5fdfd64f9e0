# `find` found nothing in a missing working directory

Found by a tester (a model), after the fix in `task_lists_missing_working_directory_unnoticed.md`.

**Symptom.** On a host without the working directory, a task's `find .`, `du ..` or `cd $PWD && ls` listed no files, and `map` exited 0.

**Cause.** Only `opendir` was logged for that directory. `find` uses `open`, which can fail there, and `fdopendir`, whose descriptor has no
path. A failed `chdir` was not logged for any directory.

**Fix.** `fdopendir` of the missing directory counts as a listing. That alone changed nothing for `find .`, so its `open` for reading with
`O_DIRECTORY` counts too, as does that of a path through `..`. An `open` with `O_PATH` or without `O_DIRECTORY`, with which programs save
their directory, does not. `chdir` to the path that `getcwd` returns succeeds, and a failed one counts as a test for the directory.

A lead that `pwd -P` differs there did not repeat with bash, dash, coreutils or Perl. In a temporary directory that the task had deleted, however, its
listing of `..` was compared with the fork point's, which failed the job. That is fixed too.

**Test.** `test_listing_of_a_missing_working_directory_fails_the_job`, `test_chdir_to_a_directory_of_the_parent_only_fails_the_job` and
`test_task_can_delete_its_temporary_working_directory`, seen to fail on the old code.
