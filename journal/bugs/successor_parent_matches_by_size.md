# A queued job ran on a successor with another reference

Found by a tester (a model) of the stated limits.

**Symptom.** The parent's host crashed, and `serve` started again with a masked reference of equal size. The queued job succeeded with that
one.

**Cause.** A successor had to match only the paths and sizes of the loaded files.

**Fix.** It must match their modification times too. Digests would cost a second read of each index.

**Test.** `test_queued_job_forks_an_equal_parent_after_the_loss_of_its_own[False]`.

**Cost.** A successor on another host needs copies with their times, as from `cp -p`.
