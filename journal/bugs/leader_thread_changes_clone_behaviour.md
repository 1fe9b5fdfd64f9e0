# The leader thread changed a clone's behaviour

Found by testers (models).

**Symptom.** In a clone, ignored signals interrupted `sigtimedwait` and `epoll_wait`, `capset` left capabilities behind, and
a killed owner of a robust mutex left the process running.

**Cause.** Each clone had an added thread group leader, which blocked all signals and had its own credentials.

**Fix.** [No thread is added](../fork-detection.md).

**Test.** `ignored_signal`, `dropped_capabilities` and `thread_exit_without_cleanup` in `tests/state`.
