# A kill left the old BAM without its index

**Found by** a tester (a model), area `followup_map`, with the script `kill_before_rename_leaves_old_bam_without_index`.

**How it showed.** SIGKILL 2 ms after the index had disappeared left the old BAM.

**Cause.** The indexes were deleted before the new file's `fsync`.

**Fix.** They are deleted directly before the rename. No order of two calls is atomic; the other one would leave a new
BAM with a wrong index.

**Test.** `OutputDestinationTest.LinkedFileStaysIntactWithoutSpaceForTheCopy` checks that the index outlives a failure
after the `fsync`. Seen to fail with 0.4.0.
