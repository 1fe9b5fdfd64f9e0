# `drain` and a queued job waited for each other

Found by a tester (a model) of the operator's tools.

**Symptom.** On a busy pool, a detached job had a controller and a queued fork. Once all its clone hosts were draining, `drain` waited forever on idle hosts.

**Cause.** `drain` waits for the controller's task queue, and an elastic fork waits for draining hosts. Nothing ended such a controller.

**Fix.** The watchdog ends a controller on a draining host if its fork is queued and the job has no usable host. That counts as a condition of the pool, so the job waits as a record.
A controller whose fork has started is ended only after 8 s in which its unfinished clones have no host that is up.

**Cost.** That job loses its fork's position in the queue.

**Test.** `test_drain_of_all_clone_hosts_ends_a_controller_whose_fork_is_queued`, which failed on the old code.
