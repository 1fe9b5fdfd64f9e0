# The narrower check of buffers missed writes

Found by a tester (a model), area `review_final`: `python_map_loses_write_to_attached_database`,
`python_map_loses_write_in_preallocated_buffer`.

**Symptom.** Inserts into an attached SQLite file, and writes into a preallocated `bytearray`, vanished while `map` succeeded.

**Cause.** The [fix of the false reports](python_map_reports_writes_that_no_item_made.md) asked only about the main database, and compared
counters only beside a compressor.

**Fix.** Every database with a file is asked. Counters also matter beside a fixed buffer, or in a class with `tell`.

**Test.** The cases `attached` and `offset` of `test_write_into_the_buffer_of_a_library_fails`. Both failed before the fix.
