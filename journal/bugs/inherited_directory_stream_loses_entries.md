# A started listing lost half of its names in a clone

Found by testers (models) of memory and of files: `open_directory_skips_entries_in_clone` and `inherited_directory_stream_loses_entries`.

**Symptom.** A parent forked inside a loop over a served directory. Its clone listed 1,363 of 3,000 names, and on tmpfs repeated others.

**Cause.** The restore gave the parent's offset to another file system, where it means another entry.

**Fix.** The view lists in the parent's order. The capture records the count and a digest of the remaining names, and the restore finds the
offset that leaves exactly those. Where none does, as in a changed directory or a host's own `/usr` with another hash seed, the attempt
fails once the offset moves.

**Test.** `test_listing_continues`, `test_listing_of_the_working_directory_and_of_usr_continues` and `DirectoryStreamsTest`.

**Cost.** The pause includes a read of the rest of each started listing, and each restore lists that directory.

Serving the parent's own offsets was rejected by reading: an overlay renumbers a directory that has an upper part. So a position from
`telldir` before the fork stays invalid for `seekdir`.
