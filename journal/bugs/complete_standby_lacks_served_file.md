# A complete standby lacked a large served file

Found by a tester (a model), area `followup_core`: `complete_standby_lacks_served_file.sh`.

**Symptom.** After the loss of the parent's host, a clone could not read a served file of 300 MiB.

**Cause.** The standby held at most 256 MiB of unread served files, and none of what the parent had read.

**Fix.** Once its copy in memory is complete, the standby turns to the remaining ranges. It reopens each file that has the
same identity on its host, with the guest's credentials, and serves it through the same change check as the parent's host.
It pulls the others into an unlinked file in its data directory. Only then does it list itself as complete.

A changed file makes those pulls fail for good. They therefore back off to 13 s, and do not count among the read failures
after which the parent's host stops serving.

| Option | Outcome |
|---|---|
| A higher limit in memory | Rejected: it only moves the failure |
| Copy every file to disk | Rejected: each fork would copy an input of 100 GB that all hosts share |
| Skip files on network file systems | Rejected: a clone's host may lack the mount, or the file may be deleted before a restart |

**Cost.** A file that only the parent's host has is sent once more, in the background, also if no clone reads it. The copy
may take a quarter of the available disk space. With less, the standby logs that and stays incomplete; it still serves what it has.

**Test.** `tests/pool/test_standby_files.py`. All four cases failed on the old code.
