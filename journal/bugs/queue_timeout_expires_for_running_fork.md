# A running fork reported its queue timeout

**Found by** a tester (a model), area `records`.

**Symptom.** With etcd's leader paused, a receive gave `-EAGAIN` although a clone ran, which had not claimed yet.

**Cause.** The task queue kept the deadline from a read before the commit, and only a worker counted as proof of a start.

**Fix.** It watches a fork in both phases before the commit, and the watch records the start.

**Test.** `test_started_fork_reports_no_queue_timeout_without_etcd`, seen to fail on the old code.
