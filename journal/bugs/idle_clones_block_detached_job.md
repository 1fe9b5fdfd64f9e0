# Idle clones block detached job

Found by a tester (a model), area `core`.

**Symptom.** A job whose input stream pauses holds all hosts with idle clones. It gives them up for an attached job, but a detached job stays queued without a wait_reason.

**Cause.** By reading, in `src/job_service/scheduling/job_scheduler.cc`, `src/cluster/queue/fork_queue.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/idle_clones_block_detached_job.sh`, an expected failure.
