# Parts of a shared memory object were not copied

Found by a tester (a model), area `memory`: `shared_memory_growth_reads_zeros.sh`, `shared_memory_tail_reads_zeros.sh`.

**Symptom.** A clone read zeros after growing a mapping, and in the last page of a System V segment.

**Cause.** The copy covered the mapped ranges only, and ended at `st_size`.

**Fix.** The whole object is copied; the parent can reach all of it with `mremap`, and the limits already counted it in
full. The rest of the last page is read and restored through a mapping.

**Test.** `tests/state/shared_memory_bounds.c`. It failed on the old code, at the last page.
