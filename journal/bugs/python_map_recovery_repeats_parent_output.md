# The retained process flushed the parent's output

Found by a tester (a model), area `review_clients`: `python_map_recovery_repeats_parent_output`,
`python_map_recovery_hangs_with_printing_thread`.

**Symptom.** After a daemon restart, another thread's buffered lines appeared twice, or `map` waited forever for the lock of `sys.stdout`.

**Cause.** Every fork flushed the standard streams, also in the retained process.

**Fix.** Only the parent flushes, at the call.

**Test.** `test_buffered_output_of_the_parent_is_not_repeated` in `tests/pool/test_python_map_recovery.py`. It failed before the fix.
