# `drain` ignored a submission that was storing its image

Found by a tester (a model), area `operator`. Script: `drain_ignores_submission_that_stores_its_image`.

**Symptom.** `drain` returned at once for a host on which `map --detach -- PROGRAM` was uploading its image. The pool then accepted the job,
which failed after that host's shutdown, since only that host served its local files.

**Cause.** The host was checked for a drain before the upload, the image named its origin after it, and `drain` counted only job records.

**Fix.** The record of a job's image names its origin from its creation, which precedes the check. `drain` counts a pinned image of that origin
that no job or fork uses yet. A second check after the upload was rejected: it wastes the upload, and leaves a window until the job's record exists.

**Cost.** If the daemon crashes during such a submission, a drain of its host waits up to 3 minutes for the pin to expire.

**Not changed.** `drain` does not name a parent that `serve --detach` is still storing. It never waits for detached parents.

**Test.** `test_drain_waits_for_a_submission_that_stores_its_image`. It fails on the old code (seen).
