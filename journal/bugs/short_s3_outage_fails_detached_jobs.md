# Short s3 outage fails detached jobs

Found by a tester (a model), area `storage`.

**Symptom.** A detached job fails for good if MinIO refuses connections for 20 s while its controller starts. Each attempt treats the server as one that has never accepted a connection.

**Cause.** A process gives up on a server that it has never reached after 2 s, and each such controller used one of four attempts.

**Fix.** Errors are retried with a backoff for `job_retry_timeout_seconds`. See [the design](../detached-job-retries.md).

**Cost.** A job whose server never returns fails after 10 minutes instead of 10 s.

**Test.** `test_outage_of_s3_only_delays_a_job`, `test_job_whose_server_never_returns_fails_and_names_it`.
