# Before Linux 6.5, a connection could act for a later process with its PID

**Found by** a test, which was then skipped on those kernels.

**Symptom.** The connection of an exited process received a message of a parent of the same user.

**Cause.** Without `SO_PEERPIDFD`, the daemon opens the pidfd by PID after `accept`.

**Fix.** A stale connection was made before the later process existed, and connections are accepted in order. So a
connection acts for a parent or a queue's owner only if it was accepted after the one that created the handle. For a
clone, the daemon connects to its own socket after the restore, which empties the backlog. Per-message credentials were
rejected because they carry only the PID again, and a challenge because it costs each call a round trip. Cost: one
connection for each restore on those kernels.

**Test.** `test_connection_of_an_exited_process_is_not_that_of_a_member_with_its_pid[0]`, on emulated Linux 6.1. Seen to
fail on the old code. The case of a clone has no test of its own.
