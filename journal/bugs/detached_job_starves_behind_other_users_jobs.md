# Detached job starves behind other users jobs

Found by a tester (a model), area `core`.

**Symptom.** A detached job that needs two cores never gets a controller while another user's later one-core jobs bypass it.

**Cause.** Only a job of the same user counted as a bypass.

**Fix.** The start of any job with fewer cores or less memory gives each user's first blocked job its controller, and so an entry in the queue of forks. Equal jobs do not count, since each user would then always have one job that a later one of higher priority cannot pass.

**Cost.** None.

**Test.** `JobSchedulerTest.JobThatAnotherUserBypassesEntersTheQueueOfForks`.
