# An ignored signal interrupts epoll_wait in a clone

Found by a tester (a model), area `memory`: `ignored_signal_interrupts_calls.sh`.

**Symptom.** `EINTR`.

**Cause.** The kernel queues an ignored signal if the leader thread blocks it.

**First attempt.** Nothing was built. A leader that unblocks it would run any handler that the program installs later.

**Fix, for epoll only.** `libflockfork` exports `epoll_wait` and `epoll_pwait`, which in a clone block the ignored signals
during the wait. That covers signals that were also ignored at the clone's first wait, other than `SIGPIPE`, `SIGHUP`
and the like, so that most programs pay nothing. A call that was blocked at the fork is not covered. The first version
waited in `poll`, which the kernel restarts. A tester (a model) of area `review_state` showed that each event then woke
all waiting threads.

A leader that unblocks the ignored signals and forwards them from `sigtimedwait` would cover every call. It was not
built: once the program blocks such a signal in order to wait for it, the kernel would discard it, or with the default
action kill the clone. So `sigtimedwait`, `semop`, sockets with a timeout, and programs that find the C library's
functions first still get `EINTR`; see `ignored_signal_interrupts_sigtimedwait.sh`.

**Test.** `tests/state/ignored_signal.c`. It failed on the old code.

**Scripts.** `epoll_event_wakes_every_thread.sh` showed the fault of the first version, and
`ignored_signal_interrupts_inherited_epoll_wait.sh` shows the call that was blocked at the fork.
