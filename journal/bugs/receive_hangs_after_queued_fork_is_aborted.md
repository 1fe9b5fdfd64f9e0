# Calls on an elastic fork without a commit hung or failed wrongly

**Found by** testers (models), areas `core`, `history` and `clients`.

**Symptom.** A receive without a timeout outlasted the abort, and `ff_get_member(0)` timed out while the fork was
queued. Also, `ff_open_task_queue` accepted unknown flags.

**Cause.** The calls assumed that a handle implies a member list.

**Fix.** The receive returns `-EHOSTDOWN`, the member is read from the queued record, and the flags are checked.

**Test.** Further assertions in `tests/guests/standalone_queue.c`. Seen to fail on the old code.
