# Signals made a task's calls fail with EINTR

Found by the review of the documents of 0.4.0.

**Symptom.** `open` failed under an interval timer.

**Cause.** The kernel waits interruptibly until the daemon has received a seccomp notification.

**Fix.** The shim repeats the calls that it interposes, except the open of a FIFO, and blocks signals during the others,
such as `mkstemp`. Calls that bypass glibc remain; no seccomp flag covers that first wait.

**Test.** `test_signals_do_not_interrupt_checked_calls`. Seen to fail on the old code. The remainder is
`file_guard_interrupts_raw_open`.

That script is fixed too: the shim replaces glibc's `syscall`, and repeats its calls on paths. The same test covers it. A
program's own `syscall` instruction remains: `file_guard_interrupts_inline_open`. Setting `SA_RESTART` on the program's
handlers would hide it, but would make a timeout by `alarm` around `read` hang.

The filter already has `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, which covers only the wait after the daemon's receipt. By reading, `SECCOMP_RET_TRAP` would let the shim repeat the call,
but it kills a thread that blocks `SIGSYS`, and every helper without the shim. It was not built.
