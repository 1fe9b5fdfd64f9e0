# Power cut fails jobs before image hosts boot

Found by a tester (a model), area `jobs`.

**Symptom.** After a power cut, a detached job fails for good if other hosts boot over 80 s before the two that hold its parent's image. Each controller gives up after 20 s, which counts as one of four attempts.

**Cause.** By reading, in `job_service/records/job_rules.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/power_cut_fails_jobs_before_image_hosts_boot.sh`, an expected failure.
