# A signal frame could resume inside a patched vDSO instruction

Found by a model that read the code.

**Symptom.** None was seen. On another CPU model, a handler would return into the middle of a time stamp read.

**Cause.** Only the threads' registers were moved to a portable instruction.

**Fix.** After the pause, the daemon searches 64 KiB above each stack pointer for signal frames, follows up to three of
them to the stacks that they interrupted, and moves their instruction pointers in the snapshot. A handler that uses more
stack is not covered.

**Test.** `tests/state/interrupted_vdso.c`, which builds such a frame, since only one CPU model was available. It failed
on the old code.

**Second fix** (`deep_signal_frame_keeps_vdso_address.sh`). The search now covers the used part of each stack: up to the
end of the alternate stack, the thread's descriptor or the mapping. A coroutine's stack can lie in a large heap, which is
searched to its end only if the thread's signal mask fits a running handler. That read delays such a fork. The test's
handler now uses 200 KiB, and failed on the old code.

**Third fix.** A handler on such a heap that unblocks its own signal, or one that has switched to another coroutine, leaves
no trace in the thread's state. So the restore now replaces `rdtscp; nop` with `lfence; rdtsc` in the clone's vDSO. Both
have their second instruction at the same offset, and the latter is right from there too. That costs one private page. The
test checks the clone's code, and failed without this. No second CPU model was available. The third variant, for a CPU
with neither `rdtscp` nor a serializing `lfence`, relies on the search alone. No fix is left to try.
