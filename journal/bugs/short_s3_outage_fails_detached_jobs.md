# Short s3 outage fails detached jobs

Found by a tester (a model), area `storage`.

**Symptom.** A detached job fails for good if MinIO refuses connections for 20 s while its controller starts. Each attempt treats the server as one that has never accepted a connection.

**Cause.** By reading, in `storage/s3_output.cc`, `storage/url_input.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/short_s3_outage_fails_detached_jobs.sh`, an expected failure.
