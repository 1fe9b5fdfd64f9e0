# An item waited for the reader thread of htslib

Found by a tester (a model), area `pipelines`: `python_map_hangs_with_threaded_pysam_reader`.

**Symptom.** Items that queried a BAM file which the parent had opened with `threads=2` never returned.

**Cause.** A clone lacks that thread, and the deadlock detector ran only for parents with other Python threads.

**Fix.** The detector now covers native threads too. It cannot see htslib's timed waits, nor waits with the GIL, so a clone also marks such
files as closed, and adds the cause to pysam's error. Refusing the parent would break programs whose items never use the file. An iterator
that the parent has already made keeps its own pointer, and is left to the detector.

**Test.** `test_reader_with_threads_of_htslib_fails` in `tests/pool/test_python_map_parents.py`. It timed out on the old code.
