# `commit_result_file` committed other bytes than the file object's

Found by a tester (a model), area `clients`: `python_commit_result_file_drops_buffered_bytes`.

**Symptom.** After `readline()`, a subprocess's pipe gave 44,805 of 48,894 bytes, and a gzip file a part of its compressed bytes.

**Cause.** The method read the descriptor of any object.

**Fix.** It uses the descriptor only for a raw file, or a seekable buffer directly on one. Anything else is read through `read()` into a
temporary file. A thread that feeds a pipe would save that copy, but a read error would look like the end of the result.

**Test.** `test_result_file_can_be_a_buffered_pipe_or_a_decompressor` in `tests/pool/test_python_package.py`. It failed on 0.4.0.
