# Expired fork fails waiting job

Found by a tester (a model), area `history`.

**Symptom.** While an attached job waits for its daemon, retention deletes its abandoned fork. When the daemon returns, the job takes the missing fork for a `remove` and fails. With the defaults that takes 1,000 later forks or a day; this script sets 5 s.

**Cause.** By reading, in `jobs/queue_controller.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/expired_fork_fails_waiting_job.sh`, an expected failure.
