# `commit_result_file` refused a text pipe

Found by a tester (a model), area `review_clients`: `python_commit_result_file_refuses_text_pipe`.

**Symptom.** `Popen(text=True).stdout` raised `TypeError`, although 0.4.0 accepted it.

**Cause.** The new copy expected bytes.

**Fix.** Text is encoded with the file's encoding.

**Test.** `test_result_file_can_be_a_buffered_pipe_or_a_decompressor` in `tests/pool/test_python_package.py`. It failed before the fix.
