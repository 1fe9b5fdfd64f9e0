# A clone's exit dropped buffered output

Found by a tester (a model), area `clients`: `clone_exit_drops_buffered_output`.

**Symptom.** A clone left a file open, and succeeded with 647 of 1,000 rows.

**Cause.** The end of the `with` block calls `os._exit`, and flushed only the standard streams.

**Fix.** If a regular file is open for writing, the clone flushes its `io` buffers and C streams, and closes compressors, archives, pysam and h5py files. An error fails the attempt. `Py_FinalizeEx` was rejected: it would run the finalizers of the parent's objects, which delete the parent's temporary files. Such a clone fetches the containers that it has not frozen.

**Test.** `test_clone_completes_the_files_that_it_leaves_open` and `test_clone_fails_if_an_open_file_cannot_be_completed`.

Buffers of other native code stay unwritten, as after `multiprocessing.Process`.
