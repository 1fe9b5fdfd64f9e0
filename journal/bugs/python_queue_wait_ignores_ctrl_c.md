# Ctrl-C did not end the wait of a fork with a timeout

Found by a tester (a model), area `clients`: `python_queue_wait_ignores_ctrl_c`.

**Symptom.** On a full pool, `KeyboardInterrupt` came only at the timeout.

**Cause.** The whole wait is one library call.

**Fix.** The library polls a callback, in which Python runs its signal handlers. Returning `-EINTR` for any signal would have been simpler,
but a periodic timer would then lose the position in the queue forever. The attribute is read only with a flag, so older programs need no
rebuild.

**Test.** `test_ctrl_c_ends_the_wait_of_a_fork_that_is_not_elastic` in `tests/pool/test_elastic_jobs.py`. It failed on 0.4.0.
