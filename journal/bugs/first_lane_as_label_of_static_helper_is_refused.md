# Kept: a static helper cannot get the first lane's path as a label

Found by a tester (a model), area `review_jobs`.

**Symptom.** The job is refused although the helper never opens the path. 0.4.0 ran it.

**Cause.** The fix for `static_helper_reads_only_first_lane` judges by the argument.

**Fix.** None. Relying on the tracer alone would pass this script, but it misses a client such as `docker`, whose daemon opens
the file, and any helper where `ptrace` is forbidden. Those would silently read one lane, which is worse.

**Test.** The script of this name, an expected failure.
