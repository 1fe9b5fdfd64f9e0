# Full disk on controller host fails job

Found by a tester (a model), area `jobs`.

**Symptom.** The scheduler starts controllers on a host whose data_directory is full. With an input that the controller decodes (zstd, bzip2, xz or BAM), the detached job then fails for good at its first attempt, although all other hosts are healthy.

**Cause.** A spool file reported a lack of space as `FailedPrecondition`, which is final.

**Fix.** Its errors are `Unavailable`, which moves the job. See [the design](../detached-job-retries.md).

**Cost.** The scheduler still starts controllers on the full host, which delays each such job by one start.

**Test.** `test_fault_of_one_host_only_delays_jobs` with `full_disk`.
