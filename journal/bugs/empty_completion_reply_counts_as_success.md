# An empty reply to an S3 completion counted as success

Found by a tester (a model) of storage, after reading the workarounds in AWS's own clients.

**Symptom.** A failed CompleteMultipartUpload can have status 200 and only an XML declaration. `map` exited 0, and the key kept the earlier object.

**Cause.** Any successful status without an error code counted, for every request of an output.

**Fix.** `SendS3Request` takes what the reply must contain: a well-formed document with the right root, an ETag, an upload ID, or status 204 for a deletion. It sends
the request up to five times, and then fails. After a failed completion, the object's ID decides.

**Test.** `test_wrong_reply_to_any_request_gives_no_wrong_output` and `test_empty_replies_fail_the_job`.

**Cost.** A server that answers a deletion with another successful status than 204 is refused.
