# A submission without a wait times out beside another submitter (open)

Found by a tester (a model), area `clients`.

**Symptom.** With two threads and `timeout_ms` 0, over half of 4,000 submissions gave `-ETIMEDOUT`, far below the queue's limits. No task is lost or duplicated.

**Cause**, by reading. One connection at a time submits, and the caller's timeout covers the wait for that role.

**Fix.** None was built. An unlimited wait for the role would break the timeout while the other submitter is stopped or waits for room.

**Test.** `tests/known_bugs/scripts/concurrent_submit_times_out_below_limit.sh` exits 1, and its control 0.
