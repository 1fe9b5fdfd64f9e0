# Unreachable network fails job after 2 s

Found by a tester (a model), area `storage`.

**Symptom.** If a router answers with ICMP "network unreachable" for 15 s during a job, each request to a server that the job has been using gets 2 s instead of 2 minutes, and the job fails.

**Cause.** `ENETUNREACH` was taken for a clone without a network, but a router's ICMP message gives it too. The creation of each upload also counted as a first contact.

**Fix.** The short timeout needs a server that has never answered this process and, for a worker, the lack of a local route, which a UDP `connect` shows without a packet.

**Test.** `test_job_outlasts_an_unreachable_network`.
