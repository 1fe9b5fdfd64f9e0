# `drain` returns while a parent still reads its results (open)

**Found by** a tester (a model), area `operator`.

**Symptom.** The daemon's stop after the drain fails the parent's remaining reads. The results stay readable with `flockfork results`.

**Cause.** A drain counts only unfinished forks.

**Not fixed.** Waiting for every open handle would hang a drain for an idle parent, such as a notebook, which today delays none. Waiting only
while reads are recent would still fail a parent that computes between them. Neither was built.

**Test.** `tests/known_bugs/scripts/drain_returns_before_parent_reads_results.sh`, an expected failure.
