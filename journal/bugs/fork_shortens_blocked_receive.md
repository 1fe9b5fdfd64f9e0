# A fork shortens a blocked receive

Found by a tester (a model), area `memory`; `fork_shortens_blocked_receive.sh` shows it.

**Symptom.** Another thread's `recv` with `MSG_WAITALL` returns a partial count.

**Cause.** A ptrace stop ends a transfer that has made progress, as a signal does.

**Attempt.** Nothing was built. A trampoline could repeat the call for the rest and add the counts. But the registers do
not say whether the stop or a timeout ended the call, and the repetition would consume a socket's pending error.

**Test.** The script, as an expected failure.
