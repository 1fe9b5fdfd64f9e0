# A takeover cancelled the commit of an exited clone

Found by a tester (a model), area `memory`: `takeover_cancels_stdout_commit`.

**Symptom.** A clone exited 0, its queue ended, and the coordinator changed during the slow commit. The clone was listed as killed, without a result.

**Cause.** A new coordinator has released no attempt, and ended every unreleased attempt of a killed fork at once.

**Fix.** If the end of a queue spares exited clones, it asks each inherited attempt's host with a heartbeat. A host without the attempt refuses, which ends it.

**Test.** `CloneMonitorTest.TakeoverAfterTheEndOfTheTaskQueueLeavesTheExitToTheHost`.

The script's control showed the defect once. Its link of 2 Mbit/s may have caused a takeover too, or cost the clone's host its lease; that run left no log.
