# A missing working directory was listed as empty

Found by a tester (a model), area `connectors`: `missing_working_directory_lists_as_empty.sh`.

**Symptom.** `os.listdir(".")` gave `[]` on a host without the directory.

**Cause.** A deleted directory can be opened, and `readdir` takes its `ENOENT` for the end.

**Fix.** The deleted directory is on the clone's FUSE mount, which refuses to open it. Mode 0111, the fallback without
FUSE, does not stop root. The cost is that mount, with its two threads, for each such process.

**Test.** `tests/state/process_attributes.c`. It failed on the old code.

**Review.** `missing_working_directory_fails_find.sh` (area `review_memory`): `find` could not save its directory. An
`open` without `O_DIRECTORY` now succeeds, which the test checks.
