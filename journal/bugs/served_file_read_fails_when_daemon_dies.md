# A read of a served file returned an error when the daemon died

Found by the promise checker (a model ran it), in one `compound` episode.

**Symptom.** A clone got `ENOTCONN` from an inherited file, and ran on for an instant. It could not commit, but its own writes elsewhere took effect.

**Cause.** The daemon's death closed `/dev/fuse`, which ends pending reads, before the namespace's init process had killed the clone.

**Fix.** The daemon sends `/dev/fuse` to a second socket of the init process, which never receives it, so it is not in `/proc/1/fd`. That socket closes
when init exits, after its `kill(-1)`. Init also ends when the socket's other end closes, which only the FUSE server's thread has. The first socket would
not do: a daemon thread that waits for a FUSE reply keeps it open, and waits until init has exited.

**The same after a lost source**, found by a developer (a model). The daemon killed the clone's first process and init, and failed the read at once. A child
saw `EIO` in 19 of 48 clones. The daemon now shuts down its side of the first socket, and fails the read when init has closed the other, or after 5 s.

**Remainder**, by reading. An init process that gets `SIGKILL` closes its files before the kernel kills the namespace. So the race remains if init and the
daemon are killed together, and for a descendant of a task's process whose source is lost, because that kills the whole attempt first. `flockfork kill` gave no
read error in 30 runs with four readers.

**Cost.** One socket pair for each restored process, of which the daemon keeps one descriptor, and one descriptor in flight if the process has a FUSE mount.

**Test.** `test_read_of_a_served_file_blocks_until_init_ends_the_clone` and `test_child_ends_before_it_sees_a_failed_read_of_a_served_file`, seen to fail on
the old code. `DaemonAndInitEndIfTheDaemonIsKilledInItsOwnRead` hangs without init's watch of the second socket.

**Regression, kept** (`killed_daemon_of_paused_host_never_exits`, found by a tester (a model), area `rcluster`; an expected failure). A stopped init process keeps `/dev/fuse` open, so a killed
daemon that was reading a served file for a nested fork exits only once init continues or is killed. The read errors were worse: that tester saw them in about half of 49 episodes before the fix, and in none of 82 after it.

**A second attempt.** The clone's reference ring now holds a descriptor of each FUSE connection, so the connection lives as long as any process of the clone, and a later call blocks.
The kernel still aborts the requests that the server had already read, once the last copy of the server's descriptor closes. The ring cannot hold that one: a killed process waits for such
a request, and so would never release the ring. A buffered read repeats its request and blocks, but a lookup returns the error. The new case of
`test_child_ends_before_it_sees_a_failed_read_of_a_served_file`, with 16 readers, also passed on 0.5.0 in both runs, so it has not shown the race.

**The lost source of a task, fixed.** With a stopped init process, which like a killed one sends no signal in time, 3 of 16 children saw the failed read. The daemon now sends `SIGKILL` to
each process of the namespace itself before it fails a read (the case `source_loss_without_init`).

**A third attempt narrows the race.** Init registers the socket with an io_uring of its own. The kernel frees a ring's files in a worker, after an RCU grace period, and init kills the namespace meanwhile. The script showed the
error in 6 of 8 runs before. With the ring it did so in none of 10, and in none of 10 with a busy process on the same CPU. The race remains if init is off its CPU for that whole period, so the script stays an expected failure, and no
ordinary test has it. It costs one more ring for each restored process. A second process as the holder was rejected by reading: the kill of a whole cgroup ends it at the same time.

**What remains open gives no wrong result.** The kernel fails a lookup only once the daemon has died, and every result and task output passes through that daemon.
`test_clone_that_outlives_its_daemon_cannot_commit` shows the refusal, and that the next attempt's result counts. The clone can write to other systems for an instant, as a clone that is cut off can.

`served_file_read_fails_when_daemon_dies.sh` shows the failed lookups, as an expected failure.

**No fix is left with FUSE,** because the kernel aborts the requests that a server has read when its last descriptor closes, and any holder of that descriptor can be killed too. Resending them needs `FUSE_NOTIFY_RESEND` of Linux 6.9, and still a holder.
A hard NFS mount of the view would block each call instead, at the price of an NFS server in the daemon.
