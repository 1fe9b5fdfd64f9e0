# Hung credential process blocks job and signals

Found by a tester (a model), area `storage`.

**Symptom.** If a renewal by credential_process does not return, the job stops although its keys are valid for another hour, and SIGTERM and SIGINT no longer end `map`.

**Cause.** The renewal ran without a timeout, under the mutex that every request and the job's abort need.

**Fix.** Callers wait for a renewal only until 2 s after its start, or 15 s if the keys have expired, and then use the earlier keys. A later call collects its result, and kills it after 2 minutes.
A thread would have been simpler, but the command must have one thread when it forks. The first run has no timeout, since it can ask the user, and signals still end it.

**Test.** `test_job_continues_with_its_keys_if_a_renewal_hangs`.
