# Two clones of a fork could draw the same process ID

Found by a model that read the code.

**Symptom.** By calculation: with a `kernel.pid_max` of 32,768, two of 64 processes have one ID in 6% of the forks, and two of 256 in 63%. They then share the files that
are named after it.

**Cause.** Each restore drew its ID independently.

**Fix.** The low 15 bits are the sum of a hash of the fork and its epoch, the number of the reservation, and the reversed bits of the process's index in its clone.
The member ID cannot be used, because it is assigned after the restore.

**Limit.** An ID that the parent uses is replaced by a random one. Processes of different forks, or of different coordinators of one fork, can still collide by chance. So can
those of a fork whose reservations times the processes of one clone exceed 16,384.

**Test.** `ProcessIdTest.ProcessesOfAForkHaveDistinctIds`, which fails with random IDs.
