# Items missed the parent's unflushed text

Found by a tester (a model), area `clients`: `python_map_misses_unflushed_text_of_read_write_file`.

**Symptom.** Items counted 754 of 1,000 lines of a file in mode `w+`.

**Cause.** The parent flushed the binary buffer but not the text layer.

**Fix.** It flushes both.

**Test.** `test_unflushed_text_of_the_parent_is_readable` in `tests/pool/test_python_map_parents.py`. It failed on 0.4.0.
