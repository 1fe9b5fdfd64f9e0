# Our timeout makes MinIO drop the parts of a slow completion

Found by a tester (a model), area `storage`.

**Symptom.** A job fails at its commit, or writes all parts again, if MinIO needs more than 10 s for the completion.

**Cause.** MinIO sends no byte meanwhile. The first attempt had the usual stall timeout, and MinIO cancels the completion of a client that disconnects.

**Fix.** A completion waits while its host answers keepalive probes, until the object appears. Status 409 starts a new upload, as AWS requires. See [the design](../http-client.md).

**Test.** `tests/storage/test_s3_completion.py`, `SlowRequestIsSentOnceAndNeverToASilentAddress`, `SilentHostEndsASlowRequest`.
