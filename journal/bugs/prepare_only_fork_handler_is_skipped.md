# A prepare handler without a child handler was skipped

Found by a tester (a model), area `memory`.

**Symptom.** A generator that reseeds after its prepare handler repeated in clones with a new process ID.

**Cause.** The search ignored registrations without a child handler.

**Fix.** The clone runs them. Their parent handler follows, or a lock that such a pair guards would stay locked, which had worked.
With `FF_FORK_CALLING_THREAD` they stay skipped: the real `fork(2)` has run them, and its
child still holds their locks.

**Test.** `tests/state/threads/fork_handlers.c`, which failed on the old code.

**Review,** by a tester (a model). The first version omitted the parent handler if the module had any separate child handler, so an unrelated one left
the lock held. The same test now has that case.
