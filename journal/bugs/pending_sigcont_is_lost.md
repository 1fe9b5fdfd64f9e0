# A blocked, pending SIGCONT did not reach a clone

Found by reading, in `journal/dependency-audit.md`.

**Symptom.** `sigpending` lacked it.

**Cause.** The restorer ends each program with `SIGSTOP`, which discards it.

**Fix.** The daemon sends it after the last stop. Its `siginfo_t` names no sender.

**Test.** `tests/state/job_control.c`. It failed on the old code.
