# Two daemons acted under one name

Found by a tester (a model), area `followup_core`. Scripts: `duplicate_host_name_leaves_one_replica`,
`two_daemons_with_one_name_and_address`.

**Symptom.** A daemon whose name was taken during a partition committed under it. Two daemons at one address
revoked each other's lease forever.

**Cause.** The registry only logged `AlreadyExists`, and the check compared the address without the port.

**Fix.** The check includes the control port. A displaced daemon exits. A commit resolves its own name through
etcd, which covers the time before that. Cost: a misconfigured newcomer ends the clones of a host that was
partitioned.

**Test.** `SecondDaemonWithOneNameIsRefusedOrDisplacesTheFirst`. It uses new interfaces and was not run on
0.4.0; the script fails there.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
