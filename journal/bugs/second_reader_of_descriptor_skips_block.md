# A second reader of a descriptor skipped a block

Found by a tester (a model), area `clients`: `second_reader_of_descriptor_skips_block`.

**Symptom.** An item read 7,960 of 9,000 rows through `open(sys.stdin.fileno())`.

**Cause.** A clone empties each buffer and seeks back by what it had read ahead. With two objects on one offset, the last seek won.

**Fix.** Readers with the same file and offset keep their buffers, as after `fork(2)`. Skipping the seek of an unused reader would not help two used ones. A writer no longer seeks at all.

**Test.** `test_readers_of_one_descriptor_continue_as_in_the_parent`.
