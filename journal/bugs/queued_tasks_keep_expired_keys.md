# Queued tasks keep expired keys

Found by a tester (a model), area `storage`.

**Symptom.** A task keeps the keys with which it was queued. If it waits for longer than they last, an attached job with credential_process fails with ExpiredToken, although newer keys are available.

**Cause.** By reading, in `map/job/job_queue.cc`, `worker/task_input.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/queued_tasks_keep_expired_keys.sh`, an expected failure.
