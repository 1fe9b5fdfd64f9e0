# A guard region was a lost page

Found by a tester (a model), area `memory`: `guard_region_is_a_lost_page.sh`.

**Symptom.** An access blocked until the source timeout.

**Cause.** The page map shows a guard as a swapped page, which the snapshot can never read.

**Fix.** Guards are zero runs of the image, and the restore installs them again. That costs one more walk of the
snapshot's page tables after the pause. Linux 6.13 and 6.14 have guards and do not report them.

**Test.** `tests/state/guard_regions.c`. It hung on the old code.

**Review.** `removed_guard_reads_zeros.sh` (area `review_memory`) showed that the fix made zeros of file and shared
bytes below a guard. Such a guard is now refused, which the test checks. A guard in `MADV_WIPEONFORK` memory is lost, as
after `fork(2)`.
