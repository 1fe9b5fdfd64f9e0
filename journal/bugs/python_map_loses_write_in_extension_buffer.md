# An item's write vanishes in a buffer of native code

Found by a tester (a model), area `review_clients`: `python_map_loses_write_in_extension_buffer`.

**Symptom.** `map` succeeded, and a line that an item wrote to the parent's `std::ofstream` was lost.

**Cause.** libstdc++ has its own buffer in front of an unused C stream, and no list of its streams.

**Fix.** Partial. If a writable C stream has no buffer, the captured child searches up to 1 GiB of its memory for pointers to it, and
identifies the C++ stream by its `type_info`. Clones then compare its pending bytes and its state. The first version found its own copy of
the object in the search buffer.

A tester (area `review_jobs`) showed that one pass for each stream timed out the fork. The search is now one pass for the virtual table,
over small mappings and 16 MiB around each C stream. A stream elsewhere, or of a statically linked libstdc++, is missed.

The tester of area `pipelines` found the same loss with h5py and zstandard. HDF5 files are now flushed in the parent and after each task,
and zstandard's `write` checks its descriptor. Two cases of `test_write_into_the_buffer_of_a_library_fails` failed on the old code.

**Open.** A buffer that the program defines, such as a string that it writes out later, cannot be told from any other object that an item
may change, like a cache. Running the destructors in a child of the clone would reveal some, but would also delete the parent's temporary
files. Refusing all parents with an unexplained writable descriptor would refuse ordinary ones, and miss a file that is opened later.

**Test.** `test_write_into_a_cpp_stream_fails` in `tests/pool/test_python_map_parents.py` failed on the old code. The remainder is the
expected failure `tests/known_bugs/scripts/python_map_loses_write_in_extension_buffer.sh`.

**Outcome.** A `fork(2)` child gives the same result for a private buffer, so it is a [limit](../../docs/guarantees.md#limits). `test_write_stays_in_the_buffer_of_native_code` shows both, and replaces the script.
