# A compressed file that another thread was reading aborted the clone

Found by a tester (a model), area `rmemory`.

**Symptom.** An item's `seek(0)` on an inherited `GzipFile` waited until the deadlock detector aborted the clone, in 3 of 3 jobs. A plain file raises `EBADF` in that case.

**Cause.** The decoder's buffer has a lock, which the absent thread held. Only buffers with a descriptor were replaced.

**Fix.** If the compressed file's descriptor is revoked, its buffer gets a new lock, and its decoder raises the same error as a plain file. It must not continue, since the buffered bytes are gone.

**Test.** `test_compressed_file_that_another_thread_reads_raises`, which failed on the old code.
