# Untouched pages became image data

Found by a tester (a model), area `transport`: `untouched_pages_become_image_data.sh`.

**Symptom.** A parent with 64 MiB resident had an image of 4 GiB.

**Cause.** Only the longest 8,192 untouched ranges were recorded.

**Fix.** Every range of four pages or more is recorded too, at about 10 bytes of the descriptor each.

**Test.** `test_sparse_table_fits_a_host_that_has_room_for_its_touched_pages`. I did not run it on the old code, on
which the script fails.

**Review.** `sparse_table_times_out_fork.sh` (area `review_memory`): three million ranges made a fork time out. At most
the longest 262,144 are recorded. `UntouchedRangesTest.CountIsLimited` checks it.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
