# The processes of a clone shared the epoll set of the parent's event loop

Found by a tester (a model), before the release.

**Symptom.** An item that ran the parent's idle asyncio loop got callbacks for a sibling's descriptors with the same numbers.

**Cause.** Each process replaced the loop's socket pair, but inherited the clone's epoll set through `fork(2)`.

**Fix.** Each process gives the loop a new selector, with the same registrations, before it first runs it.
