# Output for a replaced `sys.stdout` was lost

Found by a tester (a model), area `clients`: `python_map_loses_csv_rows_for_replaced_stdout`, `python_map_loses_stdout_buffer_output`,
`python_map_fails_with_minimal_stdout_object`.

**Symptom.** Rows of the parent's `csv.writer(sys.stdout)` and bytes for `sys.stdout.buffer` never arrived. A stream without `closed` raised
`AttributeError`.

**Cause.** The clone replaced `write` on the instance, which a stored bound method bypasses, and its `buffer` was the log.

**Fix.** The clone also forwards the stream's buffer, drains `StringIO` and `BytesIO` before each recorded call, and exchanges the code of a
`write` that is written in Python. Its stream has a `buffer` only if the parent's has one.

**Test.** `test_stored_methods_and_the_buffer_of_a_replaced_stdout_reach_the_parent` in `tests/pool/test_python_map_parents.py`. It failed
on 0.4.0.
