# A clone used two diverging copies of one file

Found by a tester (a model) of memory: `reopened_shared_memory_is_a_second_copy` and `inherited_descriptor_misses_own_write`.

**Symptom.** A clone wrote a file or a shared memory object by name, and read the old bytes through the descriptor or mapping of its parent,
or the reverse.

**Cause.** The image supplies what is open, and the view what has a name.

**Fix.** The daemon holds the name's inode in the overlay. Before any result or message counts, it fails the attempt if the name has changed
and the descriptor was read or the file is mapped, or if writable shared memory was opened by name and the two differ. Reads alone, renames
and replacements stay harmless.

**Test.** `test_descriptor_never_misses_a_write_by_name`, `test_shared_mapping_never_misses_a_write_by_name` and
`test_shared_memory_never_has_two_values`. `test_descriptor_survives_a_read_a_rename_and_a_replacement` has the ordinary uses.

**Cost.** One lookup for each such file in each restore. Shared memory that is used both ways is compared at each check. The order is
unknown, so reading a descriptor and then rewriting its file fails too, as on a shared file system.

Making the two one was rejected. A descriptor into the view would lose the bytes of the fork instant once the parent changes the file, and
shared memory in the overlay would live on the disk and count as output.

The new lookup at first kept clones from starting on a file server without `readdir`, whose error the reader took for a passing one. Four
tests of `remote_files` showed that. Such an error is now the answer, and names are looked up one by one.

A reviewer (a model) found that the check failed each item that read a WAL database which its parent had open, because every reader writes
the `-shm` file. That file is now exempt (`test_items_read_a_wal_database_that_their_parent_has_open`).
