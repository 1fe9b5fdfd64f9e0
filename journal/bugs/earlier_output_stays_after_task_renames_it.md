# An earlier output stayed at its path after a task had renamed it

**Found by** a tester (a model), area `review_map`, with the script `earlier_output_stays_after_task_renames_it`.

**How it showed.** A task renamed an earlier output to a backup name and wrote a new one. The earlier file stayed, and
passed for this job's. No release had this regression.

**Cause.** The renamed host file was hidden from the task, so the new file did not count as its replacement.

**Fix.** A rename marks the host files at and below its source as replaced. Those that the task writes again become
`NAME.stale`.

**Test.** `test_earlier_output_that_a_task_renames_becomes_stale` in `tests/pool/test_map_collection.py`.
