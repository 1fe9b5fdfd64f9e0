# Late mount fails detached jobs

Found by a tester (a model), area `operator`.

**Symptom.** If the shared file system is mounted some seconds after the daemons have started, as after a power cut, every accepted job uses its four attempts at once and fails for good. The shipped unit does not wait for remote-fs.target.

**Cause.** Four attempts took 1.5 s in all.

**Fix.** Errors are retried with a backoff for `job_retry_timeout_seconds`. See [the design](../detached-job-retries.md).

**Cost.** A job whose directory is gone for good fails after 10 minutes instead of 2 s. `inspect` names the cause meanwhile.

**Test.** `test_jobs_wait_for_late_image_hosts_and_mounts_after_a_power_cut`, `test_job_whose_input_is_deleted_fails_and_names_it`, `JobRulesTest.ErrorsFailAJobAfterTheRetryTimeout`.
