# A thread pool computed wrong values in clones

Found by a tester (a model).

**Symptom.** After `import pandas`, 8 of 18 clones computed a wrong `series * 3`, and `map` hung.

**Cause.** A clone had a new process ID and its parent's threads, so numexpr started a second pool.

**Fix.** A clone with other threads [keeps its ID](../fork-detection.md).

**Test.** `tests/python/test_threaded_libraries.py`.
