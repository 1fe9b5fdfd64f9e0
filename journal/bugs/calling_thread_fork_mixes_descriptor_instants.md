# File offsets and pipes were later than memory

Found by a model that read the code.

**Symptom.** With `FF_FORK_CALLING_THREAD`, a clone's file offset or pipe had advanced beyond what its memory recorded.

**Cause.** The parent's other threads were stopped only if it had shared memory.

**Attempt.** The threads were also stopped if the parent had a file open for reading or a pipe. That fixed it, but a
tester (a model) of area `review_state` showed that the stop cut another thread's blocked write short, in almost any
call of Python's `map`. That silent loss in the parent is worse, so the change was undone. Refusing a changed offset
would refuse every parent with a reader thread.

**Test.** `calling_thread_fork_mixes_descriptor_instants.sh`, as an expected failure.
