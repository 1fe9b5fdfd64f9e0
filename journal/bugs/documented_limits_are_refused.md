# Two documented limits were not reached

Found by a tester (a model), area `memory`: `documented_limits_are_refused.sh`.

**Symptom.** 4,096 descriptors were refused, and 5,000 small shared mappings gave `-EINVAL`.

**Cause.** The library's connection counted, and nothing limited the number of memory files.

**Fix.** The connection does not count, and objects beyond the first 1,024 are paged.

**Test.** `tests/state/descriptor_limits.c`. It failed on the old code.
