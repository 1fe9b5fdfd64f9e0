# Forks failed at once after a resumed etcd leader had revoked all leases

**Found by.** A tester (a model), area `history`. Scripts: `etcd_leader_pause_fails_new_forks.sh`.

**Symptom.** `ff_fork` returned `-EAGAIN` on a healthy pool.

**Cause.** A fork waited for missing hosts only after its own daemon's renewal had noticed the expiry.

**Fix.** It also waits if its own host is missing from the list. That alone still failed the script,
because the leader does not always revoke every lease. So a fork that lacks hosts while some are down now
repeats its placement for 2 s, which delays a true `-EAGAIN` by as much. Only the script covers that part.

**Test.** `test_fork_waits_for_hosts_whose_leases_have_just_been_revoked`. It failed with 0.4.0's
programs.
