# An item's `sys.exit()` ended every clone in turn

Found by a tester (a model), area `clients`: `python_map_item_that_exits_exhausts_all_clones`.

**Symptom.** `map` raised "tasks remain, and every clone is final", without naming the item.

**Cause.** The worker caught only `Exception`.

**Fix.** Every exception is the item's outcome, except in a child that the item has forked.

**Test.** `test_map_raises_an_equal_exception` in `tests/pool/test_python_package.py`. Its cases for this bug failed on 0.4.0.
