# An item skips a buffer of a file that another thread reads

Found by a tester (a model), area `rmemory`.

**Symptom.** One thread iterated over a file beside three computing threads. In 8 of 80 calls of Python's `map`, an item's `read` silently lacked 4,096 bytes.

**Cause**, by reading. The thread had returned from `read(2)` and waited for the GIL throughout the capture. No offset moved, so the read was not refused, and
the clone dropped the buffer that the absent thread had filled.

**Fix.** None was built. An [attempt on the same kind](moved_offset_reads_as_empty.md) made it more frequent, and was undone. Left to try: refuse reads
of a `BufferedReader` whose lock an absent thread holds. That needs CPython's private layout, and covers no other library's reader.

**Test.** `tests/known_bugs/scripts/buffered_reader_skips_block.sh` exits 1, and its control 0.

**Outcome.** A `fork(2)` child gives the same result, so it is a [limit](../../docs/guarantees.md#limits). `test_block_that_another_thread_has_read_is_skipped` shows both, and replaces the script.
