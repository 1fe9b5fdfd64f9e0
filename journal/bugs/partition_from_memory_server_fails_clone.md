# A clone that was partitioned from its memory servers was not restarted

Found by the promise checker (a model ran it), in a `sort-compound` episode. An earlier `backlog-compound` episode had the same message, but its history was not examined.

**Symptom.** The parent's host dropped the packets of the only clone's host for 10 s, with a source timeout of 8 s. The clone failed for good in its first
attempt, and so did its job, although the parent and seven other hosts could reach each other.

**Cause.** A source timeout was retriable only if a memory server answered the clone's own host, which a partition prevents.

**Fix.** A complete memory server that still has its lease counts too, if the clone's host has one. That needs a source timeout of at least two leases,
6 s, because a dead server could otherwise still have its lease.

**Cost.** If etcd's view is late, or the server has lost its snapshot behind the partition, a clone that cannot succeed fails after a further attempt.

**Test.** `test_clone_that_is_partitioned_from_its_memory_server_restarts` was seen to fail on the old code.
