# Index load consumes queue timeout

Found by a tester (a model), area `core`.

**Symptom.** The queue timeout of `map --detach -- PROGRAM` starts before the program loads its index. After a load of 10 s, a job with a timeout of 8 s fails at once on a pool that is full for 3 s more.

**Cause.** The timeout counted from the start of `map`.

**Fix.** It counts from the time at which the daemon accepts the job. A record without that time uses the old one.

**Cost.** None.

**Test.** `test_queue_timeout_starts_after_the_index_load`.
