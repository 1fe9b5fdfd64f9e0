# The emulated kernel panicked with a double fault

Found by a CI run, in one of 35 emulated machines. The same commit had passed before.

**Symptom.** `PANIC: double fault` in `__kmem_cache_alloc_node`, at the instruction after `cmpxchg16b`. The flags register held `d4429742`, which is
the low half of RAX with the zero flag.

**Cause.** QEMU 7.2 evaluates flags lazily, and calls its helper for `cmpxchg16b` without storing which operation set them last. If the translation
block began with evaluated flags, as it does when the instruction counter has expired, the helper takes the operand of an earlier `add` for the
flags. The next arithmetic instruction repairs them, so harm needs an interrupt at exactly that instruction. A first reproduction failed: it lacked
the load between the two instructions, without which QEMU never stores the operand.

**Fix.** The emulated CPU has no `cx16`, so the kernel's allocator uses its fallback. Restarting a machine after a panic was rejected, because it
would hide panics that the product causes. Whether this also explains `emulator_stalls_during_boot.md` is unknown.

**Test.** `tests/guests/compare_exchange_flags.c`, which the emulated stage runs first. It failed with the old CPU options.
