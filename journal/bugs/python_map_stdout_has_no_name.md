# `sys.stdout.name` raised in an item under Jupyter

Found by a tester (a model), area `clients`: `python_map_stdout_has_no_name`.

**Symptom.** `AttributeError`, in the clone only. It was seen once, without a script.

**Cause.** The forwarding stream had no such attribute.

**Fix.** It takes the name of the stream that it replaces.

**Test.** A case of `test_jupyter_kernel` in `tests/pool/test_python_map_parents.py`. It failed before the fix.
