# A descriptor that should fail read as an empty file

Found by a tester (a model), area `clients`: `large_read_write_file_reads_as_empty` and `revoked_descriptor_is_taken_for_empty`.

**Symptom.** `numpy.fromfile` returned nothing for a read-write file of 300 MiB. An item that sized a revoked descriptor with `fstat` counted 0 of 16 MiB.

**Cause.** A detached file became an epoll set, on which `lseek` succeeds. Both stand-ins had size 0.

**Fix.** Each regular file that a clone cannot use is an `O_PATH` descriptor of a socket inode in the clone's FUSE file system, with the file's size. A program that sizes the file goes on to read it, and fails.

**Test.** `test_detached_file_is_not_taken_for_empty`, and the size in `test_file_with_a_moved_offset_fails_in_later_forks`.

| Option | Verdict |
|---|---|
| A sparse memfd | Root reopens it through `/proc`, and reads zeros |
| A FUSE file whose `open` fails | Tried. `wc -c` trusts the size of a regular file although `lseek` fails, and exited 0 |
| A failing `fstat` | Nested captures list every descriptor's status |

A file that is open for appending still becomes the clone's log, a pipe of size 0 that cannot seek.
