# An etcd member with a stalled disk kept its clients

**Found by.** A tester (a model), area `upgrades`. Scripts: `stalled_leader_disk_takes_all_hosts_down.sh`,
`stalled_follower_disk_hangs_join.sh`.

**Symptom.** While the leader's disk stalled, every host was down. While a follower's did, joins hung after all commits.

**Cause.** Such a member processes no Raft message, but still answers from memory. The former leader confirmed renewals while its
successor expired the leases, and a follower answered the watches' serializable probes.

**Fix.** At every second renewal a daemon asks another member for its term, and renews there if that is higher. Every third probe
of a quiet watch is linearizable. Cost: one more connection for each daemon, a status call every 2 s, and a read index every 3 s while it watches.

**Tests.** `test_hosts_stay_registered_while_the_leaders_disk_stalls` and `EtcdClientTest.WatchesLeaveAMemberWhoseDiskStalls`.
Both failed without the fix. A first version of the second stalled the database file too, and passed without the fix.
