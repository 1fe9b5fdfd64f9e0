# A replaced controller's deletion removed a later index

Found by the author of [the staged index](s3_index_and_report_are_not_fenced.md), by a test.

**Symptom.** A controller's DELETE of the placeholder of an old `.csi` was delayed until its successor had finished. It then deleted a `.csi` that the user had added.

**Cause.** MinIO ignores `If-Match` on DELETE, and a signed request is valid for 15 minutes.

**Fix.** The request is presigned with the `Date` of the reply that showed the placeholder, and expires 3 s later. So only the server's clock counts, and a controller
that is paused between the two requests has an expired one too. A successor that deletes the placeholder waits those 3 s before the job ends. After three refusals, as under a policy against
presigned requests, the request is sent as before. AWS honours the condition, and gets no presigned request.

The first attempt backdated `X-Amz-Date` by almost 15 minutes, which needs no signing code. MinIO's limit worked, but libcurl 7.88 sends that header twice, which breaks the signature.

**Cost.** 3 s for a successor, and only if the earlier output had an index that the job does not write.

**Test.** `test_late_deletion_spares_a_later_index`, `test_server_can_refuse_conditions_and_presigned_requests`.
