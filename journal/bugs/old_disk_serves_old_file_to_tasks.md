# A first host with an old disk serves old files to tasks

Found by a tester (a model) of the operator's tools.

**Symptom.** The first host of a detached parent returns with an earlier copy of a local disk. A task reads a version from before the
capture.

**Cause.** A file counts as unchanged if it is older than the capture, and the image knows only the files that a task has read.

**Fix.** The image stores the listings, with all versions, below the directories of the arguments and the working directory, breadth first and up to 4,096
entries. An older or deleted file there, or a swapped directory, fails the attempt.

**Test.** `test_old_copy_of_a_disk_gives_no_old_file` and `test_deleted_and_older_files_below_the_working_directory_are_noticed`.

**Cost.** Up to about 0.5 MB in the image. A file that is created in those directories after the capture is absent, where its open used to fail the attempt.
A task that appends to an earlier output there fails if that was deleted after the capture, since the overlay copies it first ([an open
regression](deleted_old_output_fails_detached_parent.md)). The view cannot tell that copy from a read, and the wrong answers were worse.

**Open** for a file elsewhere that was overwritten in place: `tests/known_bugs/scripts/old_disk_serves_old_file_to_tasks.sh`.

| Option | Why it fails |
|---|---|
| [Compare each mount's root](replaced_origin_serves_other_files.md) | Tried. The copy has the same root |
| Fail in a directory whose change time has decreased | Built, and removed after a reviewer (a model) showed that a power cut before the journal's commit does the same to intact files |
| The versions of all files | A walk of 262,000 files took 9 s, and a data volume has many more |
| The generation of Btrfs, or ext4's written bytes | The old copy's counter passes the recorded value after some use |
| A marker that each capture writes to each volume | Changes the users' volumes, and is impossible on a read-only mount |
| A marker in `data_directory` | Shows only an old copy of that disk. A restored `data_directory` beside intact volumes would end each detached parent of the host |
| Refuse every file that the image lacks after a new mount | Fails the ordinary reboot |

**No fix exists** that neither writes to the volume nor reads all of it. Take two histories with one old copy. In the first, file F is overwritten in place after the copy. In the second, another file G is,
and the old copy has the right F. A capture that reads neither inode records the same in both, counters of the volume included, and the returned disks are equal. A task that reads F must fail in the first
and may succeed in the second. Failing in both needs evidence of the rollback itself, and the only changed state is that unread inode and counters that later use of the disk overtakes.

**Another design.** An image that holds the files, or the checksums, of directories that the user names, and serves no others, would not depend on the first host's disks. So would a named snapshot of the volume, whose absence shows the rollback.
Failing every other file breaks the promise that a task sees the parent's files.
