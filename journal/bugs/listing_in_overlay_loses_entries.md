# A started listing on overlayfs lost names in a clone

Found by a tester (a model) of the core.

**Symptom.** A parent began to list a directory of a lower layer, created a file in it and forked. Its clone got 822 of 3,000 names, and committed.

**Cause.** The capture read [the remaining names](inherited_directory_stream_loses_entries.md) through a new description at the parent's offset. After a change, overlayfs numbers the entries anew for
each new description. By reading, so does the tmpfs of older kernels.

**Fix.** On those two, the capture compares the inode of the next entry in both descriptions. If they differ, the offset is unusable, and the attempt fails once the clone continues that listing.
Reading the parent's own description and seeking back was rejected: another thread of the parent could read in between, and a killed daemon would leave the offset at the end. The capture instead passes
`getdents64` a buffer that ends before the entry's name. The kernel stores the inode, faults, and keeps the offset.

**Cost.** Such a clone fails, where a `fork(2)` child would continue.

**Test.** `tests/state/files/overlay_listing.c`, which failed on the old code.
