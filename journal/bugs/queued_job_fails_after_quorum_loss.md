# A minute without etcd's quorum failed every queued job

Found by a tester (a model).

## Symptom

`map` without `--queue-timeout-seconds` exited with "the submitting host has reached neither a clone nor etcd for 30 s".
A job that started during the outage failed at its first read of the hosts.

## Cause

A task queue without workers gives up after 30 s without etcd, so that `ff_receive_task_output` cannot hang on a host that is cut off.
A queued job has no workers either.

## Fix

`map` opens its queue with `kWaitForStoreFlag` unless it has a queue timeout. `StoreOutageRetry` repeats the calls before the fork.
My first fix took the queue timeout from the fork's record. A running job has never read that record, so one with a timeout waited for ever.

## Test

`test_queued_and_new_jobs_wait_through_a_lost_quorum` in `tests/jobs/test_job_faults.py`, and
`test_loss_of_submitting_host_fails_job[isolate]`, which caught the first fix.
