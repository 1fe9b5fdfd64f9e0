# A janitor that reached only etcd kept its role

Found by a tester (a model), area `administration`. Scripts: `partitioned_janitor_stops_repair`.

**Symptom.** No replica was repaired in the whole pool.

**Cause.** The role depended only on the lease.

**Fix.** The janitor pings another host every 4 s, and resigns if none of three answers. Resigning after
failed repairs would rotate the role forever over one unrepairable result, and restart the reaper's timeouts
each time.

**Test.** `test_janitor_that_reaches_no_host_is_replaced`. It fails without the fix (seen).
