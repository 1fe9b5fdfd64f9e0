# A deletion on one volume appeared in the listing of another

Found by a tester (a model) of the core.

**Symptom.** Root deleted a file in the closed root directory of one ext4 volume. Another user's clone listed that name in the root of a second volume.

**Cause.** The watches identified a directory by its file handle, which is equal for the roots of all ext4 volumes.

**Fix.** A handle starts with the first half of the file system's ID. The second half differs between the subvolumes of Btrfs, whose events all carry one ID.

**Test.** `test_deletion_on_one_volume_is_not_listed_on_another`, seen to fail on the old code.

By reading, two mounted block copies of one ext4 volume have one ID, and still share their deletions.
