# Partial scratch pages were zeroed beside running threads

Found by a tester (a model), area `memory`: `scratch_edges_erase_thread_writes.sh`.

**Symptom.** A second thread of the clone read the parent's bytes in scratch memory, and lost its own writes.

**Cause.** The calling thread zeroed them after its start report, when the daemon releases the others.

**Fix.** The guest sends the exact ranges, and the image has the zeros. Such a page never counts as unchanged. Zeroing
before the report would put up to 131,072 faults within the fork's timeout.

**Test.** `tests/state/scratch_marks.c`. It failed on the old code.
