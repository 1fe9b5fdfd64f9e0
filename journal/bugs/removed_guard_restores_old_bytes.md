# A removed guard brought back the parent's bytes

Found by a tester (a model), area `memory`: `removed_guard_restores_old_bytes.sh`.

**Symptom.** After `MADV_GUARD_INSTALL` and `MADV_GUARD_REMOVE`, a clone read the image instead of zeros.

**Cause.** The advice discards pages without a userfaultfd event.

**Fix.** The library's `madvise` adds `MADV_DONTNEED`, which raises the event and keeps the guard. A raw system call
bypasses that, and the pager cannot tell its effect from a page that was never installed.

**Test.** `tests/state/discarded_memory.c`. On the old code it failed at an earlier check.
