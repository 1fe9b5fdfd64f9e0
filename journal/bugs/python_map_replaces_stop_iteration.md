# An item's `StopIteration` became `RuntimeError`

Found by a tester (a model), area `clients`: `python_map_replaces_stop_iteration`.

**Symptom.** `next(aligner.map(read))` of an unmapped read raised another type than in a list comprehension.

**Cause.** The failure was raised inside a generator.

**Fix.** `map` raises it outside. `imap` keeps the conversion, because a `StopIteration` would silently end its caller's loop.

**Test.** `test_map_raises_an_equal_exception` in `tests/pool/test_python_package.py`. Its cases for this bug failed on 0.4.0.
