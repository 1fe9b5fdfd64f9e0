# A signal frame could resume inside a patched vDSO instruction

Found by a model that read the code.

**Symptom.** None was seen. On another CPU model, a handler would return into the middle of a time stamp read.

**Cause.** Only the threads' registers were moved to a portable instruction.

**Fix.** After the pause, the daemon searches 64 KiB above each stack pointer for signal frames, follows up to three of
them to the stacks that they interrupted, and moves their instruction pointers in the snapshot. A handler that uses more
stack is not covered.

**Test.** `tests/state/interrupted_vdso.c`, which builds such a frame, since only one CPU model was available. It failed
on the old code.
