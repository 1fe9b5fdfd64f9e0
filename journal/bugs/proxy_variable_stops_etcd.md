# `https_proxy` kept a pool from starting

**Found by.** A tester (a model), area `administration`. Scripts: `proxy_variable_stops_etcd.sh`.

**Symptom.** The members never elected a leader.

**Cause.** etcd inherited the variable, and sent its peer traffic to the proxy.

**Fix.** The launcher sets `NO_PROXY=*` for etcd and `etcdctl`, as the daemons' channels already ignore
proxies.

**Test.** `test_etcd_members_ignore_proxy_variables`. It failed with 0.4.0's programs.
