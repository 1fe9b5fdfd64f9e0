# The files of a lost container were not compared

Found by a tester (a model), area `operator`.

**Symptom.** `map` exited 0 with records from a clone host's outdated file, if a parent under `unshare -m` had been killed.

**Cause.** The command reached the container's files through `/proc/PID/root`, and ignored a mismatch once that was gone.

**Fix.** It keeps descriptors of the root and the mount namespace. With a wrapper it does not, since that job fails with its parent.

**Test.** `test_files_of_a_lost_container_are_compared`, seen to fail on the old code.
