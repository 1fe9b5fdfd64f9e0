# One skewed clock fails s3 job

Found by a tester (a model), area `storage`.

**Symptom.** If S3 rejects one clone host's requests with RequestTimeTooSkewed, the whole job fails, and the message blames the credentials. The proxy gives that reply to host2.

**Cause.** By reading, in `storage/s3_request.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/one_skewed_clock_fails_s3_job.sh`, an expected failure.
