# A mapping of an overlay's lower file was described by the upper file

Found by a tester (a model), area `memory`: `repeat_fork_reads_stale_overlay_file.sh`,
`overlay_copy_up_truncates_mapping.sh`.

**Symptom.** A warm clone read the previous fork's bytes, or got `SIGSEGV` within a valid mapping.

**Cause.** After a copy-up, `map_files` leads to the upper file, with the same device and inode. The capture took the
version and the size from it.

**Fix.** For each mapping on overlayfs, the daemon maps one page of the file and compares page frames with the guest.
Unless they are equal, the mapping has no version and its size is found by reading. The comparison precedes the pause.
Refusing would fail parents whose libraries a package upgrade has linked or touched, and dropping all versions would
cost containers their repeat forks.

**Test.** `tests/state/overlay_copy_up.c`. It failed on the old code, at the stale bytes.
