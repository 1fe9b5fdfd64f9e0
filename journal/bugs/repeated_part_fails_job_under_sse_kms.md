# A repeated part failed a job under SSE-KMS

Found by reading MinIO's source, and reproduced by a tester (a model) of storage.

**Symptom.** A slow write that was stored after its repetition failed the job with "part 1 is missing or has other bytes".

**Cause.** Each write gets another ETag there. The commit accepted that only if the reply to the upload's creation announced encryption, which MinIO's does not.

**Fix.** A part has [one content](stale_last_part_is_published.md), so the commit takes the listed ETag of any part with the right size. Without ListParts it
[writes the parts again](lost_s3_part_fails_commit.md).

**Test.** `test_repeated_part_with_another_etag_is_accepted`.

**Cost.** Without `s3:ListMultipartUploadParts`, the controller repeats the whole upload in that case.
