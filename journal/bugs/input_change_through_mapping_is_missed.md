# An input that changed through a mapping gave mixed output

Found by a tester (a model), area `followup_map`, as a lead.

**Symptom.** A process changed the first and the last record of a 400 MB input during the job. The output had the old first and the
new last record, with status 0.

**Cause.** Each read compared the size and the modification time. A write to a mapped page that is already dirty sets no timestamp.
On tmpfs, neither does one to a page that the writer has read first.

**Fix.** Before its first read of a lane, `map` writes the file back unless a lease shows that it has no writer. That protects the
pages, so the next write sets the time. On a file system in memory it keeps a checksum of each 64 KiB instead, and checks each read,
also a repeated one. A BAM lane is checked before and after its conversion. Refusing a file with a writer was rejected: a script can keep its
temporary file open.

Cost: a lane waits for its writeback if it has a writer, belongs to another user or is on overlayfs. One on tmpfs is read twice, and a
BAM there three times.

**Test.** `RejectsFileThatChangesThroughDirtyPage` in `task_cutter_test.cc`, seen to fail without the check. The case of the symptom was
run on ext4 and tmpfs with both versions.
