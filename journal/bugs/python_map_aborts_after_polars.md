# Python map aborts after polars

Found by a tester (a model), area `programs`.

**Symptom.** Each clone aborts with a deadlock once the parent has run a Polars query. A multiprocessing fork pool hangs too.

**Cause.** Polars starts its thread pools at their first use, and has no fork handler. A clone of `map` has only the calling thread, so a query waits for absent workers.

**Open.** The error now names Polars and the remedies. These fixes were considered with Polars 1.44:

| Option | Verdict |
|---|---|
| Give the parent one worker, with `POLARS_MAX_THREADS=1` | Tried in `fork(2)` children. The same three of ten operations hung: a filter, a streaming query and `write_csv` |
| Refuse such a parent, or `collect` in its clones | The other seven worked in those children, three of them through `collect`. So do items that do not use Polars |
| Start the workers again | Not built. The pools are static variables of a library that has no function to reset them |
| Copy all threads for such a parent | Not built. `map` could then not fork again after a fault, because the process that keeps the call's state lacks them too |

**Test.** `tests/known_bugs/processes/python_map_aborts_after_polars.sh`, an expected failure.
