# A returning `map` ignored `kill` and `remove`

Found by testers (models) of job histories and of the core.

**Symptom.** `kill` of an `unknown` job, `remove` of a job on a paused host, and `kill` of a fork that had ended with its daemon all exited 0. When the host
returned, the job ran and published its output.

**Cause.** `kill` did nothing to a final job or fork, and the daemon of a returning `map` created any missing record.

**Fix.** Both commands first write the key `kill-requests/ID`, which outlasts the record. Each update of `map` reads it. It is deleted once `map` has reported its end,
and otherwise after 30 days. `kill` of a fork that no request has ended kills the unfinished job whose last fork it is.

Letting `map` remember that it has had a record needs no key, but fails if the daemon dies before its first answer, and confuses removal with archiving.

**Cost.** One more key in each read of a job's record.

**Tests.** `test_unknown_job_ends_when_its_map_returns`, `test_removed_job_that_was_loading_stays_removed`, `test_kill_of_an_abandoned_fork_ends_its_job`.
