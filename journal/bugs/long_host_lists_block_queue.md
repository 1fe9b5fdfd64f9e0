# Long lists of clone hosts exceeded the size of an etcd request or response

**Found by.** A tester (a model), area `access` and `clients`. Scripts: `long_host_lists_block_queue.sh`,
`queue_stalls_after_lease_expiry_with_long_host_lists.sh`,
`large_fork_records_break_other_users_commands.sh`.

**Symptom.** Queued forks never started on an idle pool, and every user's `map` and `forks` failed.

**Cause.** Records and queue entries held each expanded name, up to 512 KiB. `RunOperations` and the
reads of all active forks were bounded by count only.

**Fix.** Lists of more than 64 names are stored as patterns, in the same fields, so that old records stay
readable; 0.4.0 would take a pattern for an unknown host. Because not every list compresses, transactions
are also split by size, active forks are read at most 32 at a time, and snapshots of the queue in pages.
Filtering the list by the pool's hosts was rejected, since an elastic fork may use hosts that join later.

**Test.** `test_long_host_list_takes_little_space_in_etcd`. It failed with 0.4.0's programs.
`ForkStoreTest.OperationsAndSnapshotsExceedOneRequest` covers the bounds.
