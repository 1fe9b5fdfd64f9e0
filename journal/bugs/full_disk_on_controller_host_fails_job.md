# Full disk on controller host fails job

Found by a tester (a model), area `jobs`.

**Symptom.** The scheduler starts controllers on a host whose data_directory is full. With an input that the controller decodes (zstd, bzip2, xz or BAM), the detached job then fails for good at its first attempt, although all other hosts are healthy.

**Cause.** By reading, in `job_service/scheduling/job_scheduler.cc`, `genomics/reads/lane_spool.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/full_disk_on_controller_host_fails_job.sh`, an expected failure.
