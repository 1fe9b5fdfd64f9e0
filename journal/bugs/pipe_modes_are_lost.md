# Packet mode and O_ASYNC of a pipe were lost

Found by a tester (a model), area `memory`.

**Symptom.** An unread packet merged with the next one, and a pipe with `O_ASYNC` would raise no signal.

**Cause.** The data was written before `O_DIRECT` was set, and the owner of a descriptor is not captured.

**Fix.** The flag is set first. A pipe or socket pair with `O_ASYNC` and an owner is refused by name.

**Test.** `tests/state/packet_pipe.c` and `test_unsupported_state_is_refused_by_name[asynchronous_pipe]`. Both failed on
the old code.
