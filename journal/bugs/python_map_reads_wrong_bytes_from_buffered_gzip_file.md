# Items read a false end of a buffered gzip file

Found by a tester (a model), area `clients`: `python_map_reads_wrong_bytes_from_buffered_gzip_file`.

**Symptom.** Reads from `io.BufferedReader(gzip.open(...))` returned no bytes in 11 of 20 jobs.

**Cause.** The clone rewound the outer buffer while the inner one pointed at an empty `BytesIO`.

**Fix.** Only a reader directly on a descriptor is reset. Any other keeps its buffer, since its source need not be able to repeat those
bytes.

**Test.** `test_reads_through_several_buffers_give_the_bytes_of_the_parent` in `tests/pool/test_python_map_parents.py`. It failed on 0.4.0.
