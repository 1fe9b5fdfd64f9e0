# A signal before the release did not interrupt a timed wait

Found by a tester (a model), area `memory`: `signal_does_not_interrupt_timed_wait.sh`.

**Symptom.** The handler ran, and `poll` blocked again.

**Cause.** The clone's registers were rewound to before the call.

**Fix.** They show the interrupted call with `ERESTARTNOHAND`, so the clone's kernel decides.

**Test.** `tests/state/interrupted_wait.c`. It failed on the old code.
