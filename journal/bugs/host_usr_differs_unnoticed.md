# A file that differs deep in one host's /usr goes unnoticed

Found by a tester (a model) of the stated limits.

**Symptom.** One host has an edited Python module and equal package lists. An item imports it and returns another value.

**Cause.** The digest covers the packages and two levels of names.

**Fix.** Before a host uses its own `/usr` for another machine's parent, both hosts also compare a digest of the whole tree. It has each file's size, mode and
modification time, which packages preserve. A file that was written in place, so that its modification time is not before its birth, contributes its contents
instead, since installation scripts give each host another time. A few caches with random contents, the kernel's files and the manuals are left out. inotify on each
directory invalidates the digest. If the digests differ, or a walk takes over a quarter of the fork's timeout or 20 s, `/usr` is served.

Checking only the files that a clone opens would need fanotify on each clone's mount and the parent's host at each commit, and would miss absent files.
The package lists of dpkg would miss what `pip` has installed.

**Test.** `test_clones_get_the_parent_version_of_a_file_deep_in_usr` and `SystemFilesTest`.

**Cost.** The first fork between machines, and the first after each change, waits for the walks: `find` takes 9 s for the 262,000 files of the test machine. The daemon keeps an inotify watch
for each directory, 20,000 there, or walks again after a minute if it cannot get them. One differing file makes the host depend on the parent's host for all of `/usr`.

If the parent's host is lost before it has given its digest, the packages alone decide, after 5 s. A change while a clone runs reaches it, as it reaches a `fork(2)` child.

A reviewer (a model) found that the first version waited 500 ms for the walk in each query. Equal queries run in turn, so of ten hosts most took the parent's for lost, and used their own
`/usr`. The query now returns at once (`test_hosts_that_wait_for_the_walk_of_usr_do_not_take_the_parent_host_for_lost`).
That queue, with a wait of half the timeout, also made a first fork with the default 5 s fail.
