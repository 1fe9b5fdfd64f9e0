# A call of time() across the fork could return 0

Found by the test for other kernel builds, whose control case on the same build failed.

**Symptom.** A thread or signal frame within a few instructions of `__vdso_time` got a time in 1970 in the clone.

**Cause.** A clone has a time namespace, in which the vDSO's first data page holds offsets instead of the time. `clock_gettime` notices that through its sequence count.
`time` and `clock_getres` test for a namespace once and then read that page.

**Fix.** Such an image is restored as on [another kernel build](../foreign-vdso.md), so the call finishes on the parent's data.

**Test.** `test_calls_return_from_each_instruction_of_the_vdso[same_build]`.

Left to try: a parent that is itself in a time namespace, such as a clone that forks. Its call can still combine the parent's time with the clone's offset.
