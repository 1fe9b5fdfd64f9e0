# A thread's timer that expired during the pause was lost

Found by a tester (a model), area `memory`: `thread_timer_expiring_in_pause_is_lost`.

**Symptom.** 11 to 16 of 200 one-shot timers never fired in the clone.

**Cause.** Other tracers read their threads' pending signals while the first one still read the timers.

**Fix.** The timers are read first. The pause of a parent with many threads grows by that one call of the agent.

**Test.** `tests/state/expiring_thread_timers.c`.
