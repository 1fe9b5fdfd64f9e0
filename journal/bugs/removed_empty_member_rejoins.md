# A removed etcd member added itself if its disk was empty

Found by a tester of the store (a model).

**Symptom.** After `etcdctl member remove` and a wipe, the cluster had three members again.

**Cause.** Only the member's own log showed that it had been a member.

**Fix.** Each member records its address in etcd, and deletes that key before it replaces itself. One that finds the key, but is
not listed, waits.

**Cost.** Adding a removed address again needs `etcdctl member add`, instead of moving its data away.

**Test.** `test_removed_member_with_an_empty_disk_waits_until_the_operator_adds_it`.
