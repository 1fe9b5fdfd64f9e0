# The parent's host never served again after a pause

**Found by.** A tester (a model), area `cluster` and `transport`. Scripts:
`parent_host_never_serves_again.sh`, `served_file_lost_after_parent_host_pause.sh`,
`returned_parent_host_is_not_a_source.sh`, and
`etcd_leader_disk_stall_fails_healthy_clone.sh` of `followup_core`.

**Symptom.** Clones failed with "page source lost" although the snapshot was alive.

**Cause.** The coordinator unlisted the host when its lease expired, and nothing listed it again.

**Fix.** The parent's host lists itself again, as the first server, once it has a lease. Having the
coordinator do so was rejected: its view reports a host as up while it is too old to tell, so it would
list dead hosts.

**Test.** `test_parent_host_is_a_memory_server_whenever_it_has_the_snapshot`. It failed with 0.4.0's
programs.
