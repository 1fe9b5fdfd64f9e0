# Hung credential process blocks job and signals

Found by a tester (a model), area `storage`.

**Symptom.** If a renewal by credential_process does not return, the job stops although its keys are valid for another hour, and SIGTERM and SIGINT no longer end `map`.

**Cause.** By reading, in `storage/credential_source.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/hung_credential_process_blocks_job_and_signals.sh`, an expected failure.
