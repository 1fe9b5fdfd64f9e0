# `drain` does not name a parent that is storing its image

Found by a reviewer (a model) of the moves of replicas. Open.

**Symptom.** `drain` returns and names no parent while `serve --detach` on that host stores its image. After the host's shutdown, jobs fail that need a file which the image lacks.

**Cause.** The parent gets its name only after the upload, and the image's record has neither that name nor, until then, its host.

**Not fixed.** A wait for that upload, as for a job's image, was examined by reading. After a crash of the daemon, it would hold each drain for the 3 minutes of the image's pin.

**Test.** `drain_misses_parent_that_stores_its_image`, an expected failure.
