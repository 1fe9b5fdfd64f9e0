# A disk that was replaced under a running daemon or etcd member was never used

**Found by.** Testers (models), areas `upgrades` and `operator`. Scripts: `replaced_disk_is_never_used.sh` and
`replaced_disks_leave_etcd_on_old_ones.sh`.

**Symptom.** The host stayed ready, and refused clones and replicas until its daemon restarted. etcd kept writing to the hidden disk, so
after all members' disks had been replaced as documented, a power cut lost the later commits.

**Cause.** Both examined their directory only at the start, and the documented steps omitted `flockfork-store`.

**Fix.** Every 2 s the daemon compares the lock file at its path with the one that it holds. After two mismatches it locks and initializes
the directory, and starts an audit, which restores the replicas. It does not create a directory that has been deleted. An exit would have
been simpler, but ends the host's clones and memory servers. The log monitor stops etcd when the directory's identity changes, and the
next start treats the data like any copy or empty disk.

**Tests.** `test_replaced_disk_gets_its_replicas_and_new_clones` and `test_member_stops_when_its_directory_is_replaced`. Both failed on
the old code.
