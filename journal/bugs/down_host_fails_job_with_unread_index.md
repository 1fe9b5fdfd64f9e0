# A job with an unread index failed while its only large host was down

**Found by.** A tester (a model), area `review_cluster`, in an earlier fix of this release. Scripts:
`down_host_fails_job_with_unread_index.sh`.

**Symptom.** It got `-EAGAIN` instead of waiting.

**Cause.** `UpdateImageSize` counted only live hosts.

**Fix.** It counts the hosts that are down too.

**Test.** `test_unread_image_fails_only_if_it_also_exceeds_the_hosts_that_are_down`. It was not run on
that version; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
