# A stored `write` of a gzip file lost its data since Python 3.12

Found by a developer (a model) who ran the package's tests on Python 3.10, 3.12, 3.13 and 3.14.

**Symptom.** `flockfork.map(file.write, items)` succeeded and wrote nothing.

**Cause.** `GzipFile` now has a buffer in front of the compressor that clones replace.

**Fix.** That buffer refuses writes too. The `ZstdFile` of 3.14 is treated like the other compressors.

**Test.** `test_file_objects_around_older_descriptors_lose_no_write` failed on those versions. The suite runs on 3.11, so
`test_stored_write_of_a_buffered_compressor_fails` imitates the buffer. It failed on the old code.
