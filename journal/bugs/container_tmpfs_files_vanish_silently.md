# Files of a container's tmpfs vanished without an error

**Found by** a tester (a model), area `access`, with the script `container_tmpfs_files_vanish_silently`.

**How it showed.** A file of 180 KB was missing from a directory listing, and Python's `map` returned wrong values.

**Cause.** `TmpfsCopier` skipped what exceeded its limits.

**Fix.** Such a file keeps its name and size, and belongs to root with mode 0. For a privileged parent, which could open
that, it is a socket. A directory with omitted entries loses its read permissions, like a missing mount. A short write
during the restore is now an error. Refusing the fork was rejected: a large file in a private `/tmp` that no clone reads
is common. What remains: a privileged clone can list an incomplete directory, and code that ignores errors, such as
`glob`, or skips sockets misses files. The descriptor has a further field.

**Test.** `test_files_beyond_the_limits_of_a_tmpfs_copy_give_errors` in `tests/pool/test_containers.py`. Seen to fail
with 0.4.0.
