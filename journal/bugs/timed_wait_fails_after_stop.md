# A timed wait failed in the clone after an earlier SIGSTOP

Found by a tester (a model), area `memory`: `timed_wait_fails_after_stop.sh`.

**Symptom.** `sleep` returned at once with `EINTR`.

**Cause.** The thread was in `restart_syscall`, whose state a clone lacks, and the kernel had forgotten the original
number.

**Fix.** The capture identifies which of the four possible calls it is, from the instruction before `syscall` or else
from the arguments. Refusing would fail every parent that was ever suspended. A call through `syscall(2)` whose
arguments and a stale `r10` also fit a futex wait is taken for one.

**Test.** `tests/state/job_control.c`, with seven kinds of wait. On the old code it failed at an earlier check.
