# An incomplete standby served five pages per second

Found by the promise checker: `check_forks_end`, seed `c-relay-mixed-12` of the full check's second form, on ae88857.

**Symptom.** The parent's host was killed, and the standby took over with 40,625 of 42,523 pages. Siblings had further ones. One clone then received 16 pages every
3.2 s, and the fork still ran over 2 minutes after the last fault, with the other clones at a barrier.

**Cause.** By reading, and from the clone's paging samples. Such a standby asked each sibling for its pages once. A sibling was skipped if it did not answer, or if a group
update shuffled the list during the round; a restart caused two updates here. The standby then fetched each missing page on a fault, and the clone got it only with
its next request, at the maximal retry timeout of 200 ms.

**Fix.** An incomplete standby without a server repeats the round every second. That costs each sibling a few small requests per second while pages are missing.

**Test.** `TransportTest.IncompleteStandbyCopiesFromASiblingThatItsFirstPassMissed`. Without the fix, it was still waiting after 15 s. The episode's timing was not repeated.
