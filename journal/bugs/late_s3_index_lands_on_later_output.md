# Late s3 index lands on later output

Found by a tester (a model), area `review_jobs`.

**Symptom.** S3 answers 503 to a job's index after its BAM is complete, and a second job replaces that BAM meanwhile. The first job then publishes its index and its report over those of the second.

**Cause.** Only the job's own successors could fence its uploads. Nothing tied their completion to the output that they describe.

**Fix.** Each completion is a compare-and-swap. The job inspects the object that it would replace, then checks that the output is still its own, and then
completes with `If-Match` or `If-None-Match`. A later job writes its index after its output, so it either fails the check or the condition. After a refusal, the job
inspects again; if nothing has changed, the server lacks conditions, and gets the request without one. The same holds for the restore of an old index by a failed job.
A report of a replaced output is still published, unless it has changed since it was staged, because the later job may have had another.

A condition cannot see a later job that writes no index: MinIO accepts `If-Match` for an absent object. So the job inspects `.bai` and `.csi` again afterwards,
and deletes an index of Flockfork that does not belong to the current output.

A reviewer (a model) found that this deletion could remove the index of a later sorted job, which had landed between the inspection and the request: 1 of 19 random races.
An output's metadata now says that it gets an index, and the earlier job then leaves both names to the later one. `test_replaced_job_leaves_its_object_to_the_later_job` shows it.

| Rejected | Reason |
|---|---|
| Only a check before each attempt | A request can be delayed after it |
| The later job aborts the earlier uploads | It needs the optional permission to list them, and would fail a job that is still running |

**Cost.** About eight more HEAD requests for a sorted job.

**Limits.** MinIO's unconditional deletion has [its own file](s3_deletion_removes_concurrent_index.md). By reading, a late `.bai` stays beside a later job's `.csi`. A server that ignores conditions lets delayed requests through. Only MinIO was tried.

**Test.** `tests/storage/test_late_s3_requests.py`.
