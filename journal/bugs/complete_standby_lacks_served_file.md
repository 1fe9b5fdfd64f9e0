# A complete standby lacks a large served file

Found by a tester (a model), area `followup_core`: `complete_standby_lacks_served_file.sh`.

**Symptom.** After the loss of the parent's host, a clone could not read a served file of 300 MiB.

**Cause.** The standby holds at most 256 MiB of unread served files, and none of what the parent has read.

**Attempt.** Nothing was built. The standby keeps pages in memory, and the capture cannot know whether a clone will read
a file or can reopen it. Holding every open file would copy an input of 100 GB, or an open index a second time, for each
fork. A higher limit would only move the failure. A fix needs a copy on the standby's disk.

**Test.** None.
