# IPython's history kept `map` from forking again

Found by a tester (a model), area `everyday`: `ipython_history_prevents_python_map_recovery`.

**Symptom.** `map` raised `ESTALE` after a daemon restart if another IPython had written `history.sqlite`. 0.4.0 survived.

**Cause.** The fix for `python_map_mixes_fork_instants` demands that every open, readable file is unchanged.

**Fix.** Right after the first capture, the retained process copies the files that are open for reading and writing, smallest first and up
to 64 MiB, if they are still unchanged. Later forks get the copies. Copying before the capture could miss a write between the two. A write
in those first milliseconds still prevents the recovery. Cost: one more call of that process, and the copies, in each `map`.

The first version caused wrong values, which a tester (a model) of area `review_paging` found:
`python_map_refork_sees_write_to_copied_file`. A private mapping of an unlinked file was checked only through the descriptor that the copy
replaced. Mapped files are now not copied. The case `private_mapping` failed on that version.

**Test.** `test_remaining_items_read_a_writable_file_as_of_the_call` in `tests/pool/test_python_map_recovery.py`. It failed before the fix.
The case `file` of `test_changed_shared_state_fails_the_job` expected the error for such a file. It now uses a read-only file, and a further
case a writable one beyond the limit.
`test_mapped_write_of_another_process_fails_the_job` reads through a read-only descriptor for the same reason.
