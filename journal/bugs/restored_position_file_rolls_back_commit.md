# A restored position file vouched for an old log

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `restored_position_file_rolls_back_commit.sh`.

**Symptom.** A confirmed fork disappeared after `runtime_directory` had been restored with the data,
without a boot.

**Cause.** The record was tied only to the boot ID.

**Fix.** It also holds the time of its write, and is ignored if the file's change time is over 0.5 s
later.

A block-level snapshot restores the change time too. So unless `runtime_directory` is on tmpfs, the record is also
written to `/dev/shm`, and the position is read from there. Without that copy the member has no record, as after
a boot. Refusing such a directory was rejected: every local pool has one, and so has a container whose `/run` is on
its root file system. Cost: a second small write for each write to the log.

**Test.** `test_old_disk_and_lagging_member_elect_no_leader[restored]`. It failed on that version. The case
`[rolled_back]` writes the record as a snapshot would leave it, and failed before the copy existed.
