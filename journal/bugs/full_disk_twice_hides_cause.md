# A sorted job dismissed its last clone, and hid the full disk

Found by a tester (a model), area `history`.

**Symptom.** One clone left a host with a full disk. The other restarted on that host, whose disk filled again. The job's error did not name the disk, and its fork was listed as succeeded.

**Cause.** `HandleFullDisk` compared the number of full hosts with that of the clones. So it dismissed the last clone too, and a dismissed clone exits with status 0.

**Fix.** It counts the dismissed workers of the current fork, also those that were given up for a lost link. The last one's report fails the job, which kills the fork. A detached job forks again, as before.

A new fork for an attached job was not tried. A job whose only clone has a full disk fails at once too, and a new fork could wait for hosts without a limit.

**Test.** `test_two_clones_that_fill_the_disk_of_one_host_name_the_cause`, which failed on the old code.
