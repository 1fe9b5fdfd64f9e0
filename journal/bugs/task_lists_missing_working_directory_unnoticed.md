# Tasks silently missed their working directory

Found by a tester (a model), area `everyday`. Scripts: `task_lists_missing_working_directory_unnoticed`,
`blastn_loses_all_hits_without_working_directory`.

**Symptom.** On a host without that directory, `glob("*.txt")` was empty, and blastn found 0 of 983 hits, with status 0.

**Cause.** Such a task is in a deleted directory on a file system of its own, so its listing counted as private. `getcwd`
failed there, and blastn then searched no path for its database.

**Fix.** The listing is compared. The shim's `getcwd` returns the path of the fork point, which is the first entry of the task's
file log, so child processes have it too. Paths that a program builds from it are compared like any other.

**Test.** `test_listing_of_a_missing_working_directory_fails_the_job` and
`test_task_knows_the_working_directory_and_links_that_its_host_lacks`. Seen to fail on the old code.

A tester (a model) found two regressions, since `stat` and `chdir` did not find the path that `getcwd` returned:
`glob_of_missing_working_directory_is_empty` and `spawn_pool_hangs_without_working_directory`. `stat` now finds it. In Python,
`getcwd` fails as before, because a spawned worker also lacks its script. Test:
`test_python_gets_an_error_for_a_missing_working_directory`.

In `getcwd_in_deleted_directory_names_another`, a task's own deleted directory got the fork point's path. The inode is now compared too:
`test_getcwd_fails_in_a_directory_that_the_task_has_deleted`.

`find_in_missing_working_directory_is_empty.md` has the remainder.
