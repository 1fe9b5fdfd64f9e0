# A first host with an old disk serves old files to tasks

Found by a tester (a model) of the operator's tools.

**Symptom.** The first host of a detached parent returns with an earlier copy of a local disk. A task reads a version from before the
capture.

**Cause.** A file counts as unchanged if it is older than the capture, and the image knows only the files that a task has read.

**Open.** [The comparison of each mount's root](replaced_origin_serves_other_files.md) was tried on it, and fails: the copy has the same
root. A fix needs a counter that every write to the file system raises and a crash keeps, such as the generation of Btrfs, or the versions of all
files in the image.

**Test.** `tests/known_bugs/scripts/old_disk_serves_old_file_to_tasks.sh`.
