# A reclaimed page was cached under its old digest

Found by a tester (a model), area `memory` and `transport`: `reclaimed_page_corrupts_host_cache.sh`,
`reclaimed_free_page_corrupts_later_fork.sh`.

**Symptom.** The clones of a later, unrelated job read zeros in live memory.

**Cause.** The server hashed each page once. The kernel zeroes a `MADV_FREE` page of the snapshot at any time, and a
later frame had zeros with the earlier digest.

**Fix.** The server hashes the bytes of every frame that it sends. A page for which two digests were seen has no known
digest, so a standby that holds either version still serves it. A host never lends a page whose digest changed at a
second fetch, because images share their blocks of digests.

Hashing again only if the page is all zeros would be cheaper, but rests on one way in which a snapshot changes. The
cost: a page that is offered and then sent, or sent twice, is hashed twice. That was not measured.

**Test.** `FramePipelineTest.ReclaimedPageIsSentWithTheDigestOfItsNewBytes`. It failed on the old code.
