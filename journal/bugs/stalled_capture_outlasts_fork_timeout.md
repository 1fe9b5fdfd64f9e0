# A stalled capture makes `ff_fork` return 1 s late

Found by a model that read every wait of `ff_fork` after the promise checker had reported [late calls](failed_fork_returns_after_its_cleanup.md). Open.

**Symptom.** While another thread of the parent waits in `posix_spawn`, `ff_fork` fails about 1 s after its timeout. By reading, a file system that does not
respond has the same effect, and so has overload during a short timeout.

**Cause.** A step of the capture that has begun may outlast the deadline by `kCaptureStepGrace`.

**Not fixed**, and not attempted. The grace period lets an interrupted thread reach its stop, where the daemon restarts its system call. Without it, every
timeout that expires during the pause could give the parent's other threads a spurious `EINTR`. The steps that read files probe the parent's
mappings through its userfaultfd, and would then often do so while the parent runs again. Both are worse than the delay.

**Test.** `stalled_capture_outlasts_fork_timeout`, an expected failure.
