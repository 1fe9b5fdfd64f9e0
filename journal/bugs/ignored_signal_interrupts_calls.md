# An ignored signal interrupts epoll_wait in a clone

Found by a tester (a model), area `memory`: `ignored_signal_interrupts_calls.sh`.

**Symptom.** `EINTR`.

**Cause.** The kernel queues an ignored signal if the leader thread blocks it.

**Attempt.** Nothing was built. A leader that unblocks it would run any handler that the program installs later.

**Test.** None.
