# A report on a stream said "succeeded" for a job that then failed

Suspected by a tester (a model) of jobs, and reproduced by a developer (a model).

**Symptom.** With `--report /dev/stdout` or a FIFO, the reader got `"state": "succeeded"` before the output existed, and also if the commit then failed.

**Cause.** No signal ends a commit, and a stream can block. So the report was written before it.

**Fix.** The stream is still opened before the commit, which is the wait for its reader. It is written once the job has succeeded, when a signal ends `map` within 3 s.

**Cost.** If that write fails, `map` exits 1 with "the output is published", and the job is listed as succeeded. After a signal it exits 0, and a stalled reader has only a part of the report.

**Test.** `test_report_reaches_a_stream_only_after_the_commit`.
