# Idle clones block detached job

Found by a tester (a model), area `core`.

**Symptom.** A job whose input stream pauses holds all hosts with idle clones. It gives them up for an attached job, but a detached job stays queued without a wait_reason.

**Cause.** A running job looked only for queued forks, and a queued job has none.

**Fix.** The scheduler keeps the key `fork-queue/waiting-job` while a job waits for room, which counts as a queued fork. Giving each user's first job a controller would have been simpler, but a later job of higher priority could not pass it.

**Cost.** Behind a backlog of detached jobs, running jobs size themselves as on a contended pool.

**Test.** `test_idle_clones_give_way_to_a_detached_job`.

The key was later replaced by that simpler design: see [one admission policy](../admission-policy.md).
