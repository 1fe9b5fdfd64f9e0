# A job used a later resident parent of the same name

Found by a tester (a model), area `map_programs`. Scripts: `job_continues_on_another_resident_parent`,
`job_fails_while_the_next_parent_loads`.

## Symptom

`serve` was restarted with a new index during a job. After a restart of the submitting daemon, the job exited 0 with
records of both indexes. Without any fault, a job that ended while the new parent loaded failed with "reading
/proc/0/cwd failed".

## Cause

`RemoteParent` resolved the name for each call, and nothing identified the parent that had described the program.

## Fix

The description has a random `parent_id`, which each later call repeats. Another parent refuses the call, so for the job
its parent has ended: a further fork fails, and stale logs are handled as without a parent. `serve` compares the IDs, so
the daemons still relay opaque bytes. Cost: the protocol version of `map` rises to 5, and a job that needs a second fork
fails even if the new parent has the same index.

## Test

`test_job_does_not_fork_a_later_parent_of_the_same_name` and
`test_job_with_log_file_finishes_while_the_next_parent_loads` in `tests/pool/test_resident_parents.py`. Both fail with
the programs of 0.4.0.
