# Items' writes vanished in the buffers of libraries

Found by a tester (a model), area `clients`: `python_map_loses_writes_in_library_buffers`.

**Symptom.** `map` succeeded with 0 of 100 records written through pysam, C stdio, `tarfile`, `zipfile` or an SQLite transaction.

**Cause.** Only the exact `io` types and three compressors were known as files.

**Fix.** A file is now any object whose class has `write`, `close`, and `flush` or `tell`. For those that only write, and that wrap a
descriptor or are extension types in a writing mode, each clone compares the position, counters and buffer sizes after every task. It does
the same for inherited C streams and for the change counts of SQLite connections. A difference fails the task.

Refusing every parent with an unknown writable descriptor would be complete, but would break the usual loop that writes `imap`'s values to
an open BAM file. Replacing `write` misses stored bound methods. `PRAGMA query_only` could wait for a mutex of an absent thread, and a trial
commit could delete the parent's journal on a shared file system. An extension that shows neither a position nor a counter remains
undetected. The search for files now compares each reference with several dozen types instead of six.

**Test.** `test_write_into_the_buffer_of_a_library_fails` in `tests/pool/test_python_map_parents.py`. All seven cases failed on 0.4.0.
