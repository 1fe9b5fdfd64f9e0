# `input()` in an item hung under Jupyter

Found by a tester (a model), area `clients`.

**Symptom.** The job never returned. The tester saw it once, and wrote no script.

**Cause.** The kernel's `input` waits for a reply on a socket of the parent.

**Fix.** A clone's kernel allows no input, so the item raises.

**Test.** A cell of `test_jupyter_kernel` in `tests/pool/test_python_map_parents.py`. It timed out on the old code.
