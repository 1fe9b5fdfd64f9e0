# Tasks used their own host's directories, programs and libraries

Found by a developer (a model), as the remainder of an earlier fix. Scripts: `task_lists_directory_of_its_own_host`, and
`task_misses_directory_that_it_tests` of area `pipelines`.

**Symptom.** A task skipped the index shards that its host lacked, with status 0.

**Cause.** Only opens of regular files were logged.

**Fix.** The shim also logs `opendir`, `fdopendir`, `glob`, `scandir`, `nftw`, executions and loaded libraries. The
worker sends a CRC-32 of each name, and the parent's host compares both ways. Entries that are newer than the worker are
exempt, since the job writes there. On a shared directory the margin is 60 s.

Python lists its search path for each late import. A rule by the sequence of calls would also exempt `pathlib`, so the
shim asks the interpreter which module is calling. `dlopen` needs an assembly jump, because its search path depends on
the return address.

The operating system's directories are exempt, or hosts with different patch levels would fail each job that runs
`sort`. Cost: a job is refused if a listed directory differs in an entry that the program ignores, and each clone reads
late libraries once more.

Still open: `lstat` and most tests for directories. `rm -f` and `realpath` make the same calls for paths that need not
exist, so counting them refuses valid jobs.

**Test.** `test_directories_and_programs_of_tasks_must_equal_the_parents`. Seen to fail on the old code. The remainder
is `task_misses_file_that_it_tests_with_lstat`.

A tester (a model) found two regressions. In `python_script_without_suffix_needs_shared_directory`, Python's test for its
script's directory failed the job. That directory, and those with shared libraries, are now exempt. Asking the interpreter in
`stat` could deadlock, since SQLite calls it with its own lock held. In `nftw_in_task_differs_for_trailing_slash`, the
root kept its slashes. Tests: `test_directory_of_a_python_script_need_not_exist_for_tasks` and
`test_nftw_removes_trailing_slashes_in_a_task`.

## `lstat`

The script `task_misses_file_that_it_tests_with_lstat` is fixed. A failed `lstat` counts, except in the cases that made
the first version omit it:

| Caller | Recognized by |
|---|---|
| `rm -f`, `mv` | The later change of that path |
| A cleanup of the parent's temporary files | The parent's file is newer than the command |
| `realpath` | The thread's previous `lstat` was that of the path's directory |
| Python's `realpath` of a bare name, and `islink` | The interpreter's current frame. It is asked only for relative paths, which SQLite never passes |

The test above has the cases; those that expect an error were seen to fail on the old code.

Still open: `task_misses_directory_outside_working_directory`. A program that uses `/data/decoys` if it exists, and one
that keeps temporary files in `/scratch` if that exists, make one failed `stat` each and nothing else on a host that lacks
the directory. Only the first has a wrong output, so a rule that refuses it also refuses the second. A complete fix would
serve each of a task's lookups from the parent's host, which is a network file system.

No fix is left to try.
