# `ff_get_clone_ids` timed out while etcd stalled

Found by the promise checker, three times.

**Symptom.** The call gave `-ETIMEDOUT` for an elastic fork while one etcd member was cut off or its disk stalled.

**Cause.** It has no timeout parameter, and used the daemon's 3 s for a read.

**Fix.** The read has 15 s.

**Test.** `test_clone_list_outlasts_a_stall_of_etcd`.
