# A clone's first write in a directory failed its own clones

Found by a tester (a model).

**Symptom.** A clone forked, and then created its first file in a served directory. Its own clones failed at the unchanged files there.

**Cause.** overlayfs copied the directory to the upper layer, which gave it a birth time after the nested fork. The reader took it for a new directory.

**Fix.** The daemon looks at the upper layer. A directory with an origin, and with neither a redirect nor the opaque mark, is the lower one at the same path. If an earlier
answer has described the directory, its inode number decides.

A reviewer (a model) showed that the false alarm had also covered a deletion in that directory. The whiteouts and new directories of its upper half now count as removed names, if the lower half has them.
A directory that the clone had changed before its fork needed [a snapshot](nested_clone_misses_deleted_file.md).

**Test.** `test_nested_fork_tells_a_first_write_from_a_new_directory`. The plain write failed on the old code; a deletion and a swapped or new directory must still fail the attempt.

Comparing only the modification time of the enclosing directory was rejected: it fails beside a new output there, and passes a swap after `cp -a` has set that time back.
