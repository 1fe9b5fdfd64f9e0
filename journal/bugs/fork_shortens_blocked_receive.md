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

**Vectors.** The trampoline now also continues `writev` and `sendmsg`, with one call for the rest of the current buffer and
one for the later buffers. A copy of the vector could overflow a small stack. `sendfile` is not continued, because its
ordinary result on a pipe is partial too, and a further call could block. The extended test failed on the old code.
