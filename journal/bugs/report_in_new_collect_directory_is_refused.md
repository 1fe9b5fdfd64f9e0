# A report in a new `--collect-directory` was refused

**Found by** a tester (a model), area `review_map`, with the script `report_in_new_collect_directory_is_refused`.

**How it showed.** The job failed at its start. 0.4.0 did not.

**Cause.** The fix of `report_replaces_output` tried the report's path before that directory was created.

**Fix.** It is tried afterwards, like the output's.

**Test.** `test_report_can_be_in_a_new_directory` in `tests/pool/test_map_collection.py`. Seen to fail before the fix.
