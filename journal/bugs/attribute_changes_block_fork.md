# A flood of attribute changes makes forks time out

Found by adapting a reviewer's script for [closed files](deleted_wal_file_hides_commits.md) (a model). It is open, and has no test in the suite, whose other pools its load would disturb.

**Symptom.** While one fork exists, four unrelated processes call `chmod` in a loop on 20,000 tmpfs files each. Another `ff_fork` on that host times out after 5 s.
That was seen once on 95b88806 and once on 9707624e. The same loop with creations and deletions did not delay the fork.

**Cause, by reading.** `FanotifyGroup::ReadEvents` holds the group's mutex until the queue is empty, and a new watch waits for it.

**Left to try.** Read only the events that `FIONREAD` counts at the start of the call.
