# Two upgraded members waited for one that runs 0.4.0

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `upgraded_members_wait_for_running_old_member.sh`.

**Symptom.** No quorum formed until the third member was restarted, or the operator ran `store confirm`.

**Cause.** 0.4.0 has no report port, and wrote no position file.

**Fix.** The first analysis called this unsolvable: without the third log, it is the case of an old disk
beside a lagging member. That holds only if both start. Now a member without a report counts if its etcd
answers, and only as many others start, the newest first, as make a majority with all such members. The
election then compares the unknown logs itself. The rest join that quorum.

**Test.** `test_members_of_0_4_0_are_upgraded_singly_or_together`, which runs etcd with the options and files of
0.4.0 and needs no old program. It upgrades one at a time, two together and all together. The second case failed
on the old code.
