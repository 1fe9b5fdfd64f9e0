# An open file of /proc/self failed some forks

Found by a tester (a model), area `memory`: `proc_file_fails_calling_thread_fork.sh`,
`madvise_wrapper_fails_nested_fork.sh`.

**Symptom.** `-EAGAIN`, with `FF_FORK_CALLING_THREAD` and in a nested fork.

**Cause.** The path had a process ID that no thread of the clone has.

**Fix.** The restore puts the clone's ID into such paths.

**Test.** `tests/state/own_proc_file.c`. It failed on the old code.

**Review.** A tester (a model) of area `review_memory` saw an open `/proc/thread-self/stat` fail the restore. A clone of the
calling thread has none of the parent's thread IDs, so such a file is now refused by name, or detached.
`test_file_of_a_thread_is_refused_for_the_calling_thread` checks it; an equivalent program failed before.
