# `map` aborted at a failed allocation

Found by a tester (a model), area `map_data`.

**Symptom.** Under `ulimit -v`, `map` ended with SIGABRT and `std::bad_alloc`.

**Cause.** Nothing caught that exception on its threads, or the one of a failed thread creation.

**Fix.** Both end the command with a message and status 1. It does not unwind, since that allocates; the cleanup is that
after SIGKILL.

**Test.** `test_failed_allocation_gives_an_error`, seen to fail on the old code.
