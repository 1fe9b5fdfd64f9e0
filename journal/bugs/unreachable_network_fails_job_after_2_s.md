# Unreachable network fails job after 2 s

Found by a tester (a model), area `storage`.

**Symptom.** If a router answers with ICMP "network unreachable" for 15 s during a job, each request to a server that the job has been using gets 2 s instead of 2 minutes, and the job fails.

**Cause.** By reading, in `storage/http_client.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/unreachable_network_fails_job_after_2_s.sh`, an expected failure.
