# A signal did not interrupt an untimed wait

Found by a tester (a model), area `memory`: `signal_does_not_interrupt_untimed_wait`.

**Symptom.** In a clone, the handler ran and `pause` then blocked for ever.

**Cause.** The thread repeats its call from user mode, and first waited for the page of that instruction.

**Fix.** That page is a resume page, and the restorer populates it. The remaining window is that of `SIGSTOP` and `SIGCONT`.

**Test.** `test_signal_ends_an_untimed_wait_whose_code_is_not_fetched`.

**A failed attempt.** Stopping such a thread at the entry of its call, as for [timed waits](signal_does_not_interrupt_timed_wait.md), changed nothing for `pause` and made `epoll_wait` fail with `EINTR`.
The detach leaves a signal flag set, so the call returns at once. Timed waits survive that only because `rt_sigreturn` cancels their `restart_syscall`.
