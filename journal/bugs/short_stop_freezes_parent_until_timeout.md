# SIGSTOP or SIGCONT during the capture froze the parent

Found by a tester (a model), area `clients` and `memory`: `short_stop_freezes_parent_until_timeout.sh`,
`sigcont_during_capture_fails_fork.sh`.

**Symptom.** `ff_fork` failed at its timeout.

**Cause.** The calling thread is traced while it still answers as the agent. Both signals stop a tracee, and nobody
continued it.

**Fix.** The wait for the agent continues a stopped thread every millisecond. Continuing it only once each time
made no progress on one emulated core: a `SIGCONT` had always arrived during the stop, which stops the thread again.

**Test.** `tests/state/job_control.c`. On the old code it failed at an earlier check.
