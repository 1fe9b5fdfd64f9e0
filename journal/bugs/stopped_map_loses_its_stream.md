# A `map` that was stopped for a minute lost its copy of a stream

Found by a tester (a model), area `map_data_path`.

## Symptom

After SIGSTOP for 80 s, a job on standard input failed, because a job file on the submitting host was missing.

## Cause

Job files expire 60 s after their last renewal, and a stopped process renews nothing. Outputs are then computed again,
but a stream cannot be read again.

## Fix

The command locks one job file, and its daemon lets no file of that job expire meanwhile. Unlike an open connection,
the lock survives a restart of the daemon.

## Test

`LockedFilesExpireOnlyAfterTheirLease`.
