# The join of a queued fork returned 0

**Found by** a tester (a model), area `core`.

**Symptom.** `ff_join_clones` with a timeout reported the end of a fork whose clones ran later.

**Cause.** After the timeout it read the record, and took an empty list for one of final clones.

**Fix.** The fork must be committed.

**Test.** An assertion in `tests/guests/standalone_queue.c`. The script was seen to fail on the old code.
