# The copy of shared memory was torn

Found by a tester (a model), area `memory`: `shared_memory_copy_is_torn.sh`.

**Symptom.** A clone had a state of a shared mapping that never existed.

**Cause.** Only the parent's own threads are stopped during the copy, and a `fork(2)` child kept writing.

**Fix.** All copies of the pause, also those of files, are read again until one pass finds no change. After 8 passes and
500 ms the fork is refused by name. Stopping the other processes is not possible in general, since they can belong to
other users. The cost is at least one more read of every copied byte during the pause. A value that changes and returns
between two passes is not detected.

**Test.** `tests/state/concurrent_writer.c`. It failed on the old code.

**Review.** Three scripts of area `review_memory` changed the fix. `progress_counter_refuses_python_map.sh`: one counter
beside 256 MiB never let a whole pass succeed, so only the pages that have changed are now read in quick succession, and
the others before and after. `shared_log_reads_zeros_in_new_pages.sh`: holes are listed again.
`growing_file_copy_ends_early.sh`: an open file's size is read between the two reads. The test has the last two
patterns; it failed at the holes before this change. The size of a mapped file or of a memory object is still read once.
`PauseCopierTest.AcceptsACounterThatChangesDuringEveryFullPass` has the first pattern.
