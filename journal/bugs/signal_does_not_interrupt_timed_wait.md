# A signal before the release did not interrupt a timed wait

Found by a tester (a model), area `memory`: `signal_does_not_interrupt_timed_wait.sh`.

**Symptom.** The handler ran, and `poll` blocked again.

**Cause.** The clone's registers were rewound to before the call.

**Fix.** They show the interrupted call with `ERESTARTNOHAND`, so the clone's kernel decides.

**Test.** `tests/state/interrupted_wait.c`. It failed on the old code.

## A second window

The test failed once under the emulator, in one of two clones. With `ERESTARTNOHAND` the kernel rewinds the call at the detach, and a handler that runs
before the thread has entered it again interrupts nothing. Linux itself has no such window, because `rt_sigreturn` makes `restart_syscall` fail. The restorer now stops
such a thread at the entry of its call.

That this window caused the failure is inferred, not shown. Sweeps of the timer across the release hung none of about 2,900 clones on the old code natively, and none of 200 under the
emulator: the page of the call is prefetched, so the window lasts microseconds.
