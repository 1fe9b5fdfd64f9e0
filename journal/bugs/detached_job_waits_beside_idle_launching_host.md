# A detached job waited beside its idle launching host

Found by a tester (a model) of the operator's tools.

**Symptom.** A job's two clone hosts held its image. One launched it and had the controller. The other died, and the job stayed `running` forever, while a new job ran on the first.

**Cause.** The launching host runs no clone. Only a launch chose another one if that was the last usable host, and nothing launched again.

**Fix.** If the launching host is the only usable one and another host could launch, the watchdog ends the controller: at once for a queued fork, and otherwise after 8 s without a clone on a host that is up.
The [rule for a drain](drain_deadlocks_with_waiting_controller.md) has the same two cases.

**Cost.** Such a job loses its work, although the clone's host might return later. It still waits if its other clone hosts are up but have no room.

**Test.** `test_job_starts_again_if_only_its_launching_host_can_still_run_a_clone`, which failed on the old code.

**Open.** `job_waits_if_only_launching_host_has_room` shows the wait with a full disk, in 3 of 3 runs. By reading, neither the watchdog nor `SpareLastCloneHost` can see that,
since a host's record does not state its free disk space, so a new launch would choose the same host. No fix was built.
