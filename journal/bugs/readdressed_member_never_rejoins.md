# An etcd member with a new address never rejoined

**Found by.** A tester (a model), area `administration`. Scripts: `readdressed_member_never_rejoins.sh`.

**Symptom.** The member discarded its data, and etcd refused `member add` for good.

**Cause.** `ReplaceMember` removed only an entry with the new peer URL.

**Fix.** It also removes the entry with the log's member ID, if `etcd_endpoints` no longer has that
address. It never adds a member beyond the configured number, and names the entry to remove instead.

The test then failed once. By reading, a former leader that returned during the election found no leader,
compared logs and started under its old entry. The directory now records its member's address.

**Test.** `test_member_with_a_new_address_replaces_its_former_entry`. It failed with 0.4.0's programs.
