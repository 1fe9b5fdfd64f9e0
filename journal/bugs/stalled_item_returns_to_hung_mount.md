# A stalled item returned to the host with the hung mount

Found by a tester (a model), before the release.

**Symptom.** Python's `map` never returned if more items stalled on one host than the other hosts had idle processes.

**Cause.** A stalled task waited for another worker only as long as a crashed one, 2 s. Its clone had replaced the killed process, and got the task again.
Only the first stall of a task is ended.

**Fix.** After a stall, the task waits for another worker as long as one exists.
A clone whose runs have all stalled ends and starts elsewhere,
because its new processes would take further items, and would count as idle for another host's stall.
