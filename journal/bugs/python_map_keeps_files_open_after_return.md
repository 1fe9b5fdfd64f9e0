# The retained process kept the parent's files open

Found by a tester (a model), area `review_clients`: `python_map_keeps_files_open_after_return`.

**Symptom.** After `map`, a closed file stayed locked, or gave `ETXTBSY`, in 13 of 15 calls. The [retained
process](python_map_mixes_fork_instants.md) introduced this.

**Cause.** It kept writable descriptors, and the parent did not wait for it.

**Fix.** It drops write-only files at its start, and the parent waits until it has closed the others.

**Test.** `test_files_are_closed_everywhere_once_map_has_returned` in `tests/pool/test_python_map_parents.py`. It failed before the fix.
