# A task could not return to a working directory that its host lacks

Found by a tester (a model), area `rmemory`, in a review of [find_in_missing_working_directory_is_empty](find_in_missing_working_directory_is_empty.md).

**Symptom.** After `cd $tmp; cd -`, a test for a file took the other branch, `find "$start"` found nothing, and `map` exited 0. Scripts with
`set -e` and Perl's `remove_tree` failed, although they had worked in 0.4.0.

**Cause.** `getcwd` returned the missing path, but `stat` and `chdir` accepted that path only while the caller was still in its substitute.

**Fix.** The task's process keeps a descriptor of the substitute, through which all its processes reach it by that path.

**Cost.** One descriptor on such a host, and one read of the task's log for each failed `stat` or `chdir` and each `open` of a directory, if
the path is absolute. A program that closes that descriptor gets `ENOENT` as before.

**Test.** `test_task_can_return_to_a_missing_working_directory` and three cases of `test_listing_of_a_missing_working_directory_fails_the_job`,
seen to fail on the old code.

**Other calls** (`open_of_missing_working_directory_is_unchecked`, found by a tester (a model), area `rmap`). `test -r "$PWD"` and `grep -r x "$PWD"` failed
silently. `access` now uses the substitute too, and each `open` of the absolute path for reading counts as a listing, so each absolute `open` reads the task's
log. Both tests have such a case, seen to fail before.

That comparison called the program's `malloc` for each such `open`, so one in a signal handler hung (`open_in_signal_handler_hangs_task`, area `rlast`). It now first
compares the path's start on the stack. `test_open_allocates_nothing_in_a_missing_working_directory` was seen to fail before.
That shortcut missed spellings with `//` or `/./` (`unnormalized_missing_working_directory_is_unchecked`, area `rfinal`), which now skip it. The listing test has such a case.
