# A stalled capture makes `ff_fork` return up to 1 s late

Found by a model that read every wait of `ff_fork` after the promise checker had reported [late calls](failed_fork_returns_after_its_cleanup.md). Partly fixed.

**Symptom.** While another thread of the parent waited in `posix_spawn`, `ff_fork` failed about 1 s after its timeout. By reading, a file system that does not
respond had the same effect, and so has overload during a short timeout.

**Cause.** A step of the capture could outlast the deadline by `kCaptureStepGrace`, however long it had already stalled.

**Fix.** The waits for the other threads' stops and for the steps that read files count that time from their own start (`GetStepDeadline`).

**Test.** `OnlyAStepThatBeginsNearTheDeadlineOutlastsIt`. The script, with its former timeout of 3 s, showed the bug on the old code and passes now.

**Open.** A step that begins within the last second still gets 1 s. That lets an interrupted thread reach its stop, where the daemon restarts its system call. Without it, every
timeout that expires during the pause could give the parent's other threads a spurious `EINTR`. The steps that read files probe the parent's
mappings through its userfaultfd, and would then often do so while the parent runs again. Both are worse than the delay.
The pause of `FF_FORK_CALLING_THREAD` and the queries of stopped threads keep the whole second too. `stalled_capture_outlasts_fork_timeout` now has a timeout of 0.5 s.
