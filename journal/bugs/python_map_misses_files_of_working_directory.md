# An item of Python's `map` misses the files of a working directory that its host lacks (open)

Found by a tester (a model), area `clients`.

**Symptom.** In an item, `os.path.exists("file.txt")` is false and `glob.glob("*.txt")` is empty, and `map` returns those results. The command `flockfork map` fails such a job.

**Cause.** Relative paths fail with `ENOENT` on that host. Python's `map` does not compare its items' files with the parent's.

**Fix.** None was built. Both functions discard every `OSError`, so another error number would not help. Failing each item on such a host would break
jobs that use no file.

**Test.** `tests/known_bugs/scripts/python_map_misses_files_of_working_directory.sh` exits 1, and its control 0.
