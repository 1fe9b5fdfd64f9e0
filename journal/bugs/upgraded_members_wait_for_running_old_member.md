# Two upgraded members wait for one that runs 0.4.0

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `upgraded_members_wait_for_running_old_member.sh`.

**Symptom.** No quorum forms until the third member is restarted, or the operator runs `store confirm`.

**Cause.** 0.4.0 has no report port, and wrote no position file.

**Fix.** Not fixed. Without the third log, this is the case of an old disk beside a lagging member. The
waiting members name the remedy, and the upgrade steps say to restart members one at a time or all
together; both were run on data of 0.4.0.

**Test.** Only the script.
