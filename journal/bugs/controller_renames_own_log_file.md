# A detached job renamed a log file of its controller's host

Found by a model that looked for further paths which a controller resolves on its own host.

## Symptom

The program wrote `run.log` in a working directory on the submitter's disk. After the job, an unrelated `run.log` at
that path on the controller's host had become `run.log.stale`.

## Cause

An earlier run's log is renamed on the host of `map`, which for a detached job is any clone host.

## Fix

A controller renames a log only if another host shares its file system.

## Cost

An earlier log on the submitter's own disk keeps its name, as it did before.

## Test

`test_controller_renames_only_shared_log_files`.
