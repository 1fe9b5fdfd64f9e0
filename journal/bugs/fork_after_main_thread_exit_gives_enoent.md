# ff_fork gave ENOENT after the main thread had exited

Found by a tester (a model), area `clients`: `fork_after_main_thread_exit_gives_enoent.sh`.

**Symptom.** The documented refusal did not appear.

**Cause.** Placement read `/proc/PID/environ` first, and reported its error.

**Fix.** Placement treats an unreadable environment as empty, so the capture's refusal is reported.

**Test.** `test_unsupported_state_is_refused_by_name[exited_main_thread]`. It failed on the old code.
