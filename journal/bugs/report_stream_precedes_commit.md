# A report on a stream said "succeeded" for a job that then failed

Suspected by a tester (a model) of jobs, and reproduced by a developer (a model).

**Symptom.** With `--report /dev/stdout` or a FIFO, the reader got `"state": "succeeded"` before the output existed, and also if the commit then failed.

**Cause.** No signal ends a commit, and a stream can block. So the report was written before it.

**Fix.** The stream is still opened before the commit, which is the wait for its reader, and gets the line `{`, so that `/dev/full` still fails the job without an output. The rest is written once the job has succeeded, when a signal ends `map` within 3 s.

**Cost.** After a failed commit, the reader has only that line. If that write fails, `map` exits 1 with "the output is published", and the job is listed as succeeded. After a signal it exits 0, and a stalled reader has only a part of the report.

**Test.** `test_report_reaches_a_stream_only_after_the_commit`.
