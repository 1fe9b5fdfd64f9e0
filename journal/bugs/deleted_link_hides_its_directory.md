# A deleted link hid its directory from a walk

Found by a tester (a model) of the core.

**Symptom.** A link to a directory was deleted after the fork. The clone's `glob("samples/*/reads.fq")` skipped it, and the clone committed.

**Cause.** fanotify does not tell a link from a file. Each removed name was listed as a regular file, so that [a deleted log fails no walk](served_listing_is_not_of_fork_instant.md).

**Fix.** A removed name has no type, so a walk looks it up and fails the attempt. Only a name with a `.`, `~` or `#` is still listed as a file. The first version
exempted only short extensions, and a reviewer (a model) failed walks with `job.stderr` and `notes.txt~`.
A name also has no type if only links and directories have its extension in that listing, as for one of several `*.zarr`.

**Test.** `test_change_does_not_pass_for_an_absent_file` and `test_deleted_link_among_links_with_its_extension_is_not_skipped`, seen to fail on the old code.

**Cost.** A walk fails in a directory that has lost a file without such a character, like `core` (`deleted_file_without_extension_fails_walk.sh`). So does one that has lost a file whose extension only links have there, as a reviewer (a model) showed
(`deleted_file_beside_staged_links_fails_walk.sh`): the reader follows no link, so it cannot tell those to files. These regressions stay, because a silently skipped sample was worse.

**Open** for a link with such a name, such as `a.zarr`, that no remaining link or directory shares, or that a file does (`deleted_link_with_extension_hides_its_directory.sh`). The inode is gone when the event is read, so its handle cannot be opened. Without
the exception, each deleted log fails `find` and `os.walk` again.

**No fix is left** without another guess from the name: the event has only `FAN_ONDIR` for a type, which a link lacks as a file does. A listing with types from before the fork would help, as would a snapshot of the file system,
or a BPF program on the hook of `unlink`, which sees the inode's mode.
