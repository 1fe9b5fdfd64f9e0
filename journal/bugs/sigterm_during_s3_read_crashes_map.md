# SIGTERM crashed map while it read from S3

Found by a tester (a model), area `commit`.

## Symptom

In 9 of 148 jobs, `map` died of SIGSEGV instead of exiting with 143.

## Cause

`exit` ran OpenSSL's cleanup while a reader's thread called `SHA256`. A job leaves blocked threads behind by design, so
any failure could do the same with any library.

## Fix

`map` and `run-job` flush standard output and end with `_exit`.

## Rejected

`OPENSSL_INIT_NO_ATEXIT` would cover one of about 30 libraries.

## Test

`test_map_runs_no_exit_handler_of_a_library`.
