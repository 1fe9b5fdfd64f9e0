# A fork shortens a blocked receive

Found by a tester (a model), area `memory`; `fork_shortens_blocked_receive.sh` shows it.

**Symptom.** Another thread's `recv` with `MSG_WAITALL` returns a partial count.

**Cause.** A ptrace stop ends a transfer that has made progress, as a signal does.

A tester (a model) of area `review_state` showed the same for a write beside Python's `map`, which 0.4.0 did not pause:
`shared_memory_pause_shortens_write.sh`.

**Fix.** A thread that stops with a partial count of `write`, `send` or `recv` with `MSG_WAITALL` continues in a trampoline
of `libflockfork`, which transfers the rest and returns the sum. A signal handler still ends the call. The fork request
has a further field for the trampoline's address. If the call had ended by itself just before the stop, the repetition
can consume a socket's pending error. Calls with an array of buffers stay open (`fork_shortens_blocked_recvmsg.sh`).

**Test.** `tests/state/partial_transfers.c`. It failed on the old code.

**Review.** `continued_transfer_loses_connection_reset` (area `review_late`) showed that the lost error needs no race: a continued `recv`
consumed a later reset, and the stream seemed to end normally. That is worse than a partial count, so the fix is undone for `recv`, which is open again.

**Second fix** (`fork_shortens_blocked_recvmsg`). The kernel consumes a socket's error only in a call that has transferred nothing. So on a
socket the trampoline waits in `poll`, with the socket's timeout, and calls only if `FIONREAD` or a plain `POLLOUT` shows that
bytes will move. That also keeps a reset from a continued `send`. It walks arrays of buffers, so `writev`, `sendmsg` and `recvmsg`
continue too, and so does `sendfile` to a socket. A later fork updates the frame in place, where each used to add one.

Still partial, as after a signal: a `recvmsg` with a control buffer, whose size the kernel has already overwritten; a receive with
`SO_RCVLOWAT`; and sends with flags such as `MSG_ZEROCOPY`, for which the number of calls is visible.
`tests/state/partial_socket_transfers.c` covers the five calls over two forks, and both resets. It was seen to fail on the old code.

**Vectors.** The trampoline now also continues `writev` and `sendmsg`, with one call for the rest of the current buffer and
one for the later buffers. A copy of the vector could overflow a small stack. `sendfile` is not continued, because its
ordinary result on a pipe is partial too, and a further call could block. The extended test failed on the old code.

A reviewer's (a model's) `python_map_shortens_transfers_with_flags` showed that the list of accepted flags was too short, which for `MSG_EOR` was a regression.
The test now has that flag and `MSG_CMSG_CLOEXEC`. `pwritev2` at the file's offset continues too.

**Control buffers** (`fork_shortens_blocked_recvmsg`, open). Without the buffer's size, the trampoline could only continue with no buffer. In a trial outside the daemon, such a call took the data and dropped the
descriptor that came with it, leaving only `MSG_CTRUNC`. That loss is worse than a partial count. A wrapper of `recvmsg` could save the size, but not in Python, which loads `libflockfork` with `dlopen`. Neither was built.
