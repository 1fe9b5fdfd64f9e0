# Failed forks with a long list of clone hosts filled etcd

**Found by** a tester (a model), area `access`, as a lead.

**Symptom.** 40 failed calls left 17.5 MB with a list of 15,625 names that differ in letters, and 27 KB with a numeric range. At half of
its quota, etcd refuses every user's forks.

**Cause.** Only numbers are compressed, and the aborted record kept the list until it expired.

**Fix.** The abort drops a list of over 4 KiB. The first version of the record stays until the next compaction.

**Test.** `test_failed_fork_keeps_no_long_host_list_in_etcd`, seen to fail on the old code.
