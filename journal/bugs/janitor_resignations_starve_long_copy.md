# Janitors resigned in turn, so a long copy never finished

Found by a tester (a model), area `operator`.

**Symptom.** One host reached only etcd, and the other holder of one of its results was down. A `drain` of a third host, whose copy needed 40 s, did not return in 200 s.

**Cause.** After a failed repair, a janitor resigns unless three hosts answer, because another one may reach the target. Here none could, and each
resignation cancelled the healthy copy.

**Fix.** A failed repair counts only while no host is being evacuated whose previous evacuation, if any, has succeeded.

**Cost.** A janitor that reaches only some hosts keeps its role until those copies have ended, so a repair that needs another janitor waits that long.
The resignations still restart the timeouts of the repair and the fork reaper; that was not changed.

**Test.** `test_long_copy_finishes_although_another_repair_keeps_failing` was seen to fail on the old code.
