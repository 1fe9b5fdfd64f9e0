# A killed detached job's report had no fork

Found by a tester (a model), area `history`.

**Symptom.** The report of a killed detached job had an empty `fork_id` and no reads.

**Cause.** The controller that cleans up wrote it from an empty progress.

**Fix.** It takes the fork from the record, and the reads from the record or the fork's last progress.

**Cost.** `cpu_seconds` is null if only the ended controller knew it. Storing it would take a write to the job's record every second.

**Test.** `test_end_of_a_fork_ends_the_job_of_a_paused_controller`, `test_report_of_a_killed_job_has_its_reads`.
