# A cancelled call consumed a message, a task or a barrier

Found by a tester (a model), area `cluster` and `followup_core`: `cancelled_receive_consumes_next_message`,
`cancelled_call_consumes_task_or_barrier`.

**Symptom.** After `pthread_cancel` of a waiting thread, the next message was lost, a task never ran, or the next barrier call waited for
the following barrier.

**Cause.** The library is built without exceptions, so the cancellation ran no destructor. The connection stayed open, and the daemon served
it.

**Fix.** A connection defers cancellation, except in the wait for a reply that can be undone. A cleanup handler closes the socket. Closing
alone would still lose a reply that races with the cancellation, so the guest acknowledges messages and barriers with one byte, and the
handler returns a claimed task. Disabling cancellation altogether would hang programs that cancel and join a receiver. The guest protocol
has a new version.

**Test.** `test_cancelled_call_consumes_nothing` in `tests/pool/test_guest_api.py`. It failed on 0.4.0.
