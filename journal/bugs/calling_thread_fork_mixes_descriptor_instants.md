# File offsets and pipes were later than memory

Found by a model that read the code.

**Symptom.** With `FF_FORK_CALLING_THREAD`, a clone's file offset or pipe had advanced beyond what its memory recorded.

**Cause.** The parent's other threads were stopped only if it had shared memory.

**Fix.** They are also stopped if it has a file open for reading or, unless descriptors are detached, a pipe, socket or
event descriptor. That costs such parents a pause. Under a tracer, a parent with only files is accepted if their offsets
are the same before and after the capture.

**Test.** `tests/state/calling_thread_descriptors.c`. It failed on the old code.
