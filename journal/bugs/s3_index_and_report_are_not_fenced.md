# The index and the report of an S3 output disagreed with it

Found by testers (models) of storage and of commits.

| Script | Symptom |
|---|---|
| `kill_before_index_replaces_s3_output` | The job was `killed`, and its BAM was published without an index |
| `replaced_controller_deletes_s3_index` | A paused controller's DELETE removed its successor's index |
| `late_index_write_mismatches_s3_bam` | Its PUT replaced that index with one of other bytes |
| `attached_s3_report_precedes_output` | After SIGKILL, the report said `succeeded` beside the earlier output |
| `paused_controller_overwrites_s3_report` | The report of a killed job said `succeeded` |

**Cause.** These objects were written by PUT and DELETE, before or after the completion. Nobody can fence those requests, and nobody repeated them.

**Fix.** Each is staged in an upload of one part, and recorded, before the commit. Whoever fences the output then completes or aborts them all. For an attached job
that is its cleanup process. An old index is replaced by a placeholder before the commit, also through an upload. Its copy waits in another, which restores it if the
output is not published.

| Rejected | Reason |
|---|---|
| Replacing the old index only after the commit | A power cut between the two leaves a wrong index for good |
| A placeholder without a copy | A killed job loses the earlier index |
| DELETE with `If-Match` | MinIO ignores the condition |
| Leaving the placeholder of a name that the job does not publish | htslib prefers a `.csi` to the new `.bai` |

So one DELETE remains, for such a placeholder, after the commit. It [expires](late_s3_deletion_removes_later_index.md), and cannot touch the job's own
objects. A missing `s3:DeleteObject` would show only after the commit, so the job first deletes an absent key beside the index.

An old index whose HEAD is denied stayed silently. If another name gives status 404, the denial is real, and the job now tries to delete it.

**Test.** `test_s3_publication.py` applies `kill`, `remove`, a crash and a pause at each request.

**Cost.** Three requests for each staged object instead of one. An old index is downloaded and uploaded once.
