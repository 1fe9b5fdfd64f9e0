# `logs` read a clone ID with a leading zero as octal

**Found by.** A tester (a model), area `administration`, without a script.

**Symptom.** `logs FORK_ID 010` printed the log of clone 8.

**Cause.** CLI11 parses integers with base 0.

**Fix.** Leading zeros are removed first, from every integer argument of the command.

**Test.** An assertion about `logs` in `tests/pool/test_job_commands.py`. It was not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
