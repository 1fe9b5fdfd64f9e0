# Python's tempfile failed on a host that lacks TMPDIR

Found by a tester (a model): `missing_tmpdir_fails_python_tempfile`.

**Symptom.** An item that created a temporary file raised `FileNotFoundError` if only the parent's host had `TMPDIR`, as is usual under Slurm.

**Cause.** `tempfile` caches the first usable directory, and the clone inherited the parent's choice.

**Fix.** A clone clears that cache if the directory is missing and is that of `TMPDIR`, `TEMP` or `TMP`. `tempfile` then searches as it would
in a new process on that host. Any other directory, which the program has assigned, stays.

**Test.** `test_tempfile_works_on_a_host_that_lacks_tmpdir`. It failed on the old code.
