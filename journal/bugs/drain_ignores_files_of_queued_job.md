# `drain` returned although a queued job needed the host's files

Found by a tester (a model), area `operator`.

**Symptom.** A job with its own program was submitted with `--detach` and was queued. `drain` of the submitting host printed "is drained". After that host's stop, the job blocked at a served file and failed.

**Cause.** `drain` counted only attached jobs. The host that serves a stored image's files was named only inside the image.

**Fix.** The image's record names that host, and `drain` waits for the unfinished jobs with such an image of their own. A detached parent never ends, so `drain` names it, like an attached one.

**Cost.** `drain` of a submitting host can wait for the whole queue. Images of earlier builds name no host and are not counted.

**Test.** `test_drain_waits_for_a_detached_job_whose_files_only_that_host_has`.
