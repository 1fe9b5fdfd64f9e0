# An image without replicas blocked a drain forever

Found by a model that read the code.

**Symptom.** After both replica hosts of a detached parent were wiped, `drain` of either never returned.

**Cause.** The janitor always started an image's first due move. Repairs precede drains, and that repair could never succeed.

**Fix.** After a failed move, the image's next due move is tried.

**Test.** `test_lost_image_fails_its_jobs_and_blocks_no_drain`.
