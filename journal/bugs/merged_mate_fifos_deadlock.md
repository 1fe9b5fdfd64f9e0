# Merged FIFOs deadlocked with one reader

Found by a tester (a model), area `pipelines`.

**Symptom.** A reader of both mates hung, also in `merged_fifos_open_in_wrong_order`.

**Cause.** One thread opened and wrote them one after the other.

**Fix.** Each FIFO of a task has a thread.

**Test.** `test_merged_fifos_can_be_read_in_lockstep`. Seen to fail on the old code.
