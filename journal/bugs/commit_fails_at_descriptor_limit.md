# A commit failed or hung at the descriptor limit

**Found by.** A developer (a model). Script: `commit_fails_at_descriptor_limit.sh`.

**Symptom.** With a few free descriptors a commit failed. In a pool of two hosts it still waited 45 s after the limit was raised.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| If neither a file nor a connection could be opened, the commit failed at once | The first chunk is still in memory, so the commit retries for 60 s while any failure is transient |
| The search for a second replica excluded the clone's own host. After any passing error of its disk, two hosts left no candidate | That host is the last candidate |
| The `fsync` of a directory needs a further descriptor, and its failure discarded a complete replica | It waits up to 60 s for one |
| By reading: the caller's PID namespaces were read again for each lookup, and `EMFILE` gave an empty or partial list. A clone then counted as no clone, and its commit skipped the check of its inherited state | They are read once, before the request. `EMFILE` there makes the library repeat the call |

**Tests.** `test_commit_waits_for_a_descriptor` failed on the old code. `RetriesTheLocalDiskWhenThereIsNoThirdHost` was not run on it.
