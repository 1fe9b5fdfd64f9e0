# Index load consumes queue timeout

Found by a tester (a model), area `core`.

**Symptom.** The queue timeout of `map --detach -- PROGRAM` starts before the program loads its index. After a load of 10 s, a job with a timeout of 8 s fails at once on a pool that is full for 3 s more.

**Cause.** By reading, in `src/cli/map_runner.cc`, `src/job_service/scheduling/job_scheduler.cc`, `src/map/detached/pool_controller.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/index_load_consumes_queue_timeout.sh`, an expected failure.
