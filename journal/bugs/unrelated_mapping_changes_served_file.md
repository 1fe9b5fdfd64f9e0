# A clone read what an unrelated process wrote through a mapping

Found by a developer (a model), as the remainder of [the fix for the parent's workers](served_file_written_through_mapping.md).

**Symptom.** A process outside the parent's tree had a served file mapped, and wrote a dirty page again after the fork. The clone committed the later byte. On tmpfs, any
process did that.

**Cause.** A write to a dirty page sets no timestamp, and only the files of the parent's tree were written back. tmpfs has no writeback.

**Fix.** At a fork's first query, `MappedWriteWatch` reads the mappings of every process of the host. It takes the files that are mapped for writing, are on one of the parent's
mounts, and that the parent may read. On a disk it starts their writeback. On tmpfs it keeps a checksum of each block, and a block that differs fails the attempt. The capture
of a stored image does the same, which had no writeback at all.

**Test.** `test_write_through_a_mapping_of_an_unrelated_process_is_noticed`, on a disk and on tmpfs, seen to fail on the old code. It also reads an idle mapped file.

**Cost.** The first clone with a served mount waits for that scan. On a busy machine with 1,100 processes, a reviewer (a model) measured 540 ms for a fork of one clone, against 138 ms before. With `PROCMAP_QUERY` of Linux 6.11, a later run took 247 ms. It also waits for the writeback and for
up to 256 MiB of checksums. All of this ends after 3 s, because a process can hold the lock of its address space for ever. Later scans skip such a process.

**Open:** a file on tmpfs that is mapped only after the fork (`new_tmpfs_mapping_changes_served_file.sh`), or is beyond the 256 MiB. A read fault maps its page writable, so the write
leaves no trace. By reading, so is a file on overlayfs, ZFS or a file server, and any process that the scan has not reached in its 3 s, and a write before the first clone's query.

| Option, none built | Why not |
|---|---|
| Fail each file on tmpfs that has been opened for writing since the fork | fanotify would show that, but SQLite's readers and `flock` do it too |
| Fail a file without checksums that is mapped for writing when a block is read | Misses a mapping that has ended, and fails a reader that maps with `r+`, NumPy's default |
| Checksums of all of tmpfs | Reads all of `/tmp` and `/dev/shm` in each fork |
| `clear_refs`, after which each write faults | Destroys the soft-dirty bits of other users' processes, and does not reach a later mapping |

**No fix is left that reads the file after the fork,** since such a write changes no attribute and causes no event, and the earlier bytes are gone. Only a copy, a reflink or a checksum from before the fork helps. That needs a file system with snapshots, which tmpfs is not,
or a design in which the caller names the served files.
