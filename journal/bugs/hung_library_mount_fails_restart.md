# No clone could restart while the server of a loaded library hung

Found by a tester (a model) of the core.

**Symptom.** The restart failed with "no host could restart the clone", although the clone opened no file.

**Cause.** A regression of [the fix for `dlopen`](dlopen_in_clone_loads_second_copy.md): each restore looked up every loaded library.

**Fix.** If the clone has the parent's export of NFS, Lustre, GPFS or GlusterFS, the inode number is the parent's, and the device number comes from the clone's mount table.
Only GlusterFS was tested.

**Test.** `tests/storage/test_network_libraries.py`, with a client for each host. It failed on the old code. The tester's script passes.

**Cost.** One read of the mount table for each restore with mounts of its own.

**Open** for other file systems: `hung_library_mount_fails_restart.sh`, now with the type of SSHFS. Their clients can number inodes themselves, and a wrong number makes `dlopen` load a second copy, which is worse.
By reading, the first lookup of a library on a served mount waits for the server too, and the tasks of `map` get writable network mounts served. A lookup cannot be given a timeout without leaving a blocked thread behind.
