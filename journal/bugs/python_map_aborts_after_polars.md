# Python map aborts after polars

Found by a tester (a model), area `programs`.

**Symptom.** Each clone aborts with a deadlock once the parent has run a Polars query. A multiprocessing fork pool hangs too.

**Cause.** Not located.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/python_map_aborts_after_polars.sh`, an expected failure.
