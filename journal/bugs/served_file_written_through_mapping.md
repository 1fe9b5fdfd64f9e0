# A clone read what a worker wrote through a mapping after the fork

Found by a tester (a model) of the stated limits.

**Symptom.** A subprocess of the parent wrote a `numpy.memmap` before and after the fork. The clone opened the file and committed the later
bytes.

**Cause.** A write to a page that is already dirty sets no timestamp.

**Fix.** At a fork's first query, the daemon starts the writeback of the files that the parent and its descendants have mapped for writing.
The next write then sets the timestamps.

**Test.** `test_write_through_a_mapping_of_a_worker_is_noticed`, which also reads a mapped file that stays unchanged.

**Cost.** The first clone with a served mount waits until those dirty pages have been submitted to the disk.

[A later fix](unrelated_mapping_changes_served_file.md) covers other processes and tmpfs. Writes between the capture and that query stay unnoticed. Failing every file that has
a writer would cover them, and also every idle database and log.
