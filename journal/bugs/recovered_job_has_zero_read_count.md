# A recovered job had `read_count` 0

Found by a tester (a model) of job histories.

**Symptom.** The daemon of an attached job was down at its commit. The pool found the output, and listed the job as `succeeded` with 0 reads.

**Cause.** The counts travelled only with the commit.

**Fix.** They are sent when the last task has ended. If even that update is lost, `read_count` and `cpu_seconds` are null.

**Test.** `test_recovered_job_has_its_read_count_or_none`.
