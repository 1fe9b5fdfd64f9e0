# A restored position file vouched for an old log

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `restored_position_file_rolls_back_commit.sh`.

**Symptom.** A confirmed fork disappeared after `runtime_directory` had been restored with the data,
without a boot.

**Cause.** The record was tied only to the boot ID.

**Fix.** It also holds the time of its write, and is ignored if the file's change time is over 0.5 s
later. A block-level snapshot of a persistent `runtime_directory`, restored without a boot, stays
undetected; the default `/run` cannot be restored.

**Test.** `test_old_disk_and_lagging_member_elect_no_leader[restored]`. It failed on that version.
