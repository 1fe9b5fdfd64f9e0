# A crash overtook earlier items

Found by a tester (a model), area `clients`: `python_map_reports_later_crash_before_earlier_items`.

**Symptom.** `imap` dropped the values before a crashed item, and `map` hid an earlier item's exception.

**Cause.** `ECANCELED` was raised on arrival.

**Fix.** It is stored as the output of its task.

**Test.** `test_crash_is_reported_after_the_items_before_it` in `tests/pool/test_python_package.py`. It failed on 0.4.0.
