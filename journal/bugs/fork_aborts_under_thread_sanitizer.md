# `ff_fork` aborted in a program with ThreadSanitizer

Found by a tester (a model), area `rstore`.

**Symptom.** With Clang's runtime, the parent failed a check in `ForkAfter`.

**Cause.** The sanitizer intercepts `clone`, and treats the helper processes of the capture, which share the parent's memory, as `fork(2)` children.

**Fix.** The agent calls `__clone`, which is not intercepted.

**Test.** `test_program_with_thread_sanitizer_forks`, which failed on the old code.
