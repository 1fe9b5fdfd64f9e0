# An external pager was missed with FF_FORK_CALLING_THREAD

Found by a tester (a model), area `memory`: `external_pager_memory_reads_zeros.sh`.

**Symptom.** The clone read zeros where another process supplies the parent's pages.

**Cause.** The daemon inspected the `fork(2)` child, which loses a registration without fork events.

**Fix.** The parent opens a userfaultfd for the call, with which the daemon probes the parent too, and refuses the fork.
Reading the parent's `smaps` would cost 40 ms per GiB. The capture protocol has version 5.

**Test.** `test_external_pager_is_refused_for_the_calling_thread`. It failed on the old code.
