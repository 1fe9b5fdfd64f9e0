# A daemon did not start on a full disk

Found by a tester (a model), area `operator`. Script: `daemon_does_not_restart_on_full_disk`.

**Symptom.** On a full XFS, or at a Btrfs quota, a restarted daemon exited with "cannot create .../temporary". Its results could be neither read nor removed.

**Cause.** The start deleted `temporary` and created it again. The tests' full disks are tmpfs, where a directory needs no block.

**Fix.** The start deletes only the directory's entries.

**Test.** `StartEmptiesTheTemporaryDirectoryWithoutReplacingIt`. It fails on the old code (seen). The script, with a full XFS, passes.
