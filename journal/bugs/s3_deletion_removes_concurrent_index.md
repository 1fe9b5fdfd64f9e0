# An unsorted or failed job removed the index of a concurrent job in S3

Found by the author (a model) of [the conditional completions](late_s3_index_lands_on_later_output.md).

**Symptom.** A sorted job exits 0, and its BAM has no index.

| Cause | Fix |
|---|---|
| MinIO ignores `If-Match` on DELETE. Another job's deletion of its own placeholder is valid for 3 s, and can arrive after the index | A job that replaces an output or an index waits those 3 s after its index, and uploads it again if it is gone. A successor lacks the bytes, so it waits before it completes the upload |
| A placeholder was completed without a condition. If its job then failed, it had replaced an index of which there was no backup | It needs the ETag that was backed up. After a refusal, the job reverts its placeholders and stages the old indexes again |

Waiting before the index in all cases was rejected: an index that has appeared since the staging would stay beside the new BAM for those 3 s.

**Cost.** 3 s for a sorted job that replaces an object, on any server with an endpoint. A new output and AWS have no wait.

**Limits.** The index can be absent during the wait, before the job has ended. It stays so if the controller is also lost then. After eight refusals, a placeholder has no condition.

**Test.** `test_unsorted_job_spares_the_index_of_a_concurrent_job`, and `test_failed_job_restores_no_index_beside_a_later_output`, which accepted the second loss before.
