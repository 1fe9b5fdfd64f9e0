# An exception lost its slots

Found by a tester (a model), area `review_final`: `python_map_drops_exception_slot`.

**Symptom.** An attribute in `__slots__` did not arrive.

**Cause.** The ordinary pickle omits slots, and the check of its result did not compare them.

**Fix.** The check compares them.

**Test.** `test_exception_keeps_its_slots` in `tests/pool/test_python_package.py`. It failed before the fix.
