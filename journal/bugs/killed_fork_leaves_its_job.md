# A killed fork did not end its job

Found by a tester (a model), area `history`.

**Symptom.** `kill FORK_ID` exited 0 while the job's controller was paused, or its `map` had no daemon. The job then replaced the earlier output, and succeeded.

**Cause.** The command relied on the controller's watch of the fork. A successor does not read the previous fork, and an attached commit needs no daemon. `remove FORK_ID` never looked for the job.

**Fix.** `kill` always kills the job whose last fork it is. `remove` does so for a fork that has not ended, so that the removal of old forks spares a job that waits to fork again.

**Cost.** These commands list the unfinished jobs, wait for the fence, and exit 1 if it fails.

**Test.** `test_end_of_a_fork_ends_the_job_of_a_paused_controller`, `test_kill_of_a_fork_fences_a_map_without_its_daemon`.
