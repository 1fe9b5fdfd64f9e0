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
end of the alternate stack, the thread's descriptor or the mapping. Beyond 8 MiB it covers only 64 KiB: searching a heap with
coroutine stacks to its end made forks time out (`coroutine_stack_scan_times_out_fork.sh`, area `review_paging`). The test's
handler now uses 200 KiB, and failed on the old code. Its false frame on a large heap checks the bound, and failed with it lifted.

**Third fix.** The search misses a deep handler on such a heap, and one that has switched to another coroutine.
So the restore now replaces `rdtscp; nop` with `lfence; rdtsc` in the clone's vDSO. Both
have their second instruction at the same offset, and the latter is right from there too. That costs one private page. The
test checks the clone's code, and failed without this. No second CPU model was available. The third variant, for a CPU
with neither `rdtscp` nor a serializing `lfence`, relies on the search alone. No fix is left to try.
