# A killed `map` overwrote a later job's report

Found by a tester (a model) of commits.

**Symptom.** A stopped `map` was killed with `flockfork kill`, and the same command then succeeded. When the first one continued, its report of the failure replaced the second's.

**Cause.** That report had no fence.

**Fix.** The pool writes the report of an attached job that it has ended, so it exists when `kill` returns. `map` stages its own, and publishes it only if the pool has not
ended the job and the file is still the one that it saw at its start. The second condition needs no daemon.

**What remains.** With its daemon down, `map` cannot know this of an `s3://` report. The pool writes no such report, since it lacks the credentials.

**Test.** `test_killed_map_keeps_the_report_of_a_later_job`.
