# The refusal of MAP_HUGETLB memory named other causes

Found by a model that followed a lead of a tester (a model), area `memory`, on Linux 6.1 under the emulator.

**Symptom.** With no free huge page, twelve variants of private, shared, untouched and unreserved memory gave no `SIGBUS` and no wrong
byte. Four were refused with advice about guard regions.

**Cause.** The kernel cannot supply an unreserved private huge page, and the child of `FF_FORK_CALLING_THREAD` has no reservation.

**Fix.** The message also asks for free huge pages.

**Test.** `tests/state/hugetlb_memory.c`, under the emulator. An equivalent program got the old message.
