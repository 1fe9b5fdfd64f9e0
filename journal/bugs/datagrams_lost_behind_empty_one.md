# Datagrams behind an empty one were lost

Found by a tester (a model), area `memory`: `datagrams_lost_behind_empty_one.sh`.

**Symptom.** The fork succeeded, and the clone's queue was empty.

**Cause.** `FIONREAD` gives the size of the first datagram, and 0 was taken for an empty queue.

**Fix.** A readable datagram socket is refused, as with any other unread datagram.

**Test.** `test_unsupported_state_is_refused_by_name[empty_datagram]`. It failed on the old code.
