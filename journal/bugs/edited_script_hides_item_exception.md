# Edited script hides item exception

Found by a tester (a model), area `clients`.

**Symptom.** The user saves the running script, which is on a served path. An item then raises ValueError. The package's own traceback formatting opens the script, which fails the attempt, so the parent gets CloneFailedError instead. The item opens no file.

**Cause.** By reading, in `_item_failure.py`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/edited_script_hides_item_exception.sh`, an expected failure.
