# Clones shared the files that were named after the process ID

Found by a tester (a model), area `clients`.

**Symptom.** After `import numpy`, the clones of `flockfork.fork` committed each other's `scratch.PID`.

**Cause.** OpenBLAS starts its workers when it is loaded, and any other thread made the clones keep the parent's ID.

**Fix.** If the start routine of every other thread is in OpenBLAS, the main thread gets a new ID and the workers keep theirs.
`flockfork.fork` ends numexpr's workers, which `import pandas` starts, for the duration of the call. See [the design](../fork-detection.md).

**Cost.** With numexpr, the parent and each clone start its workers again. After `import pandas`, a fork of two clones took 162, 154 and 155 ms before the change,
and 175, 143 and 149 ms after it, on a loaded machine. Daemons of earlier releases reject such a descriptor.

**Test.** `tests/python/test_clone_model.py`, which failed on the old code.

**Open: other threads** (`threaded_clones_mix_scratch_files.sh`, an expected failure). No option was right for all programs:

| Option | Verdict |
|---|---|
| A new ID beside any thread | Release 0.5.0 did that, and numexpr [computed wrong values](thread_pool_computes_wrong_values_in_clones.md). Any pool can test the ID |
| Give `os.getpid` an alias | Not built. `os.kill(os.getpid())`, `/proc/PID` and the assertions of `multiprocessing` would fail |
| Fail the creation of a file whose name contains the ID | Not built. It fails `part7` in a container whose process is 7, and shared logs that are appended to |
