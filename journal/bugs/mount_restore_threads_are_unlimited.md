# Threads that restore mounts were not limited

Found by a model that read the code.

**Symptom.** None was seen. Each restore on a stalled file server would leave one blocked thread.

**Cause.** They were plain detached threads.

**Fix.** They are `BlockingWorker`s, of which a user can abandon 64.

**Test.** `BlockingWorkerTest` covers the limit. No test stalls a restore.
