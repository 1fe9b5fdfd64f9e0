# A file that was deleted before the first clone started was absent

Found by a tester (a model) of the core.

**Symptom.** The parent deleted a served file right after `imap` had returned. The item found it absent, and the job succeeded.

**Cause.** The watch for deletions began at the first clone's query. An elastic fork returns before that, and any fork can wait in the queue.

**Fix.** The watch begins before an elastic fork returns, and before any fork enters the queue. It still misses what another thread or process deletes during the call's capture and launch.

**Test.** `test_deletion_before_the_first_clone_starts_is_noticed`, whose job waits for its host. It failed on the old code.

**Cost.** Such a fork gets an event for each change of a directory on its host, also if it turns out to have no served mount.
