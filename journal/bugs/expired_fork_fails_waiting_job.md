# Expired fork fails waiting job

Found by a tester (a model), area `history`.

**Symptom.** While an attached job waits for its daemon, retention deletes its abandoned fork. When the daemon returns, the job takes the missing fork for a `remove` and fails. With the defaults that takes 1,000 later forks or a day; this script sets 5 s.

**Cause.** A job that returns cannot tell a fork that has expired from one that a user has removed.

**Fix.** Retention keeps an elastic fork without an outcome while the host of its task queue is down, and for 60 s after that. Ignoring the missing fork was rejected,
because `remove` during the outage must end the job.

The script could never pass: it counted the lines of a FASTQ copy as SAM records. A copy that compares the output with the input passes.

**Test.** `RetentionKeepsAForkWhoseJobMayWaitForItsDaemon`.
