# A snapshot that was killed during the capture gave arbitrary errors

Found by the promise checker (a model ran it), in one `repeat-partial` episode, and then repeated with a loop that kills each new snapshot.

**Symptom.** Of 79 such forks, 25 gave `-ECONNRESET` and the cause. The others gave `-ENOENT`, `-EIO` or an early `-ETIMEDOUT`, with texts such as
"opening /proc/N/exe failed".

**Cause.** Only the steps after the capture checked for the snapshot's end. Each step of the capture returned the error of its own system call.

**Fix.** If the description of the image fails, other than by a refusal, and the snapshot's socket is closed, the error is that of a killed snapshot.
A first version also exempted denials, and left one `-EPERM` in 77 failures, from `ptrace` of a zombie. A first fork of `flockfork map` that fails so still fails its job.

**Test.** `test_fork_names_a_snapshot_that_is_killed_during_the_capture` was seen to fail on the old code.

**Regression** (`python_map_repeats_failed_capture_forever`, found by a tester (a model), area `rcluster`). Python's `map` repeated such a capture without end if a seccomp filter killed every
snapshot. That error no longer renews the recovery's deadline. `test_python_map_raises_if_every_snapshot_ends_during_its_capture` was seen to fail before the repair.
