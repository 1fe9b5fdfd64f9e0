# A successor lacks the bytes of an index whose upload has ended

Found by a tester (a model) of the HTTP client. Open.

**Symptom.** S3 ends the upload of an index or a report with status 409, and the detached job's controller is lost before it has renewed that upload. Each successor exits with
"the output is published: cannot write output ...: status 409". After `job_retry_timeout_seconds` and four cleanup attempts, the job is `unknown`. The output is published, and that file is not.

**Cause.** Only the controller that has staged the file has its bytes. The record has the upload's ID, so a successor can only repeat the completion.

**Test.** `test_successor_publishes_an_index_whose_upload_has_ended`, an expected failure.

**Attempt.** In a prototype, a successor that got `Aborted` or `DataLoss` for a staged file discarded the others, cleared `is_published` and ran the job again. The test passed.
But `kill` during the second run exited 0 and left the state `killed`, with the new output in the bucket, no index, and the earlier indexes deleted. A job's output must be published once if it succeeds, and otherwise never,
so the prototype was dropped.

| Not built | Reason |
|---|---|
| Fail at once | It ends the retries sooner, but the file is still missing |
| Record the renewed upload | The controller can be lost before that |
| Store the bytes in the pool before the commit, and let a successor renew the upload | This would fix it. It needs a new field in `StagedFiles`, and replicated storage for an index of several megabytes |
