# A page that the kernel was migrating counted as changed

Found by the test suite: `RouteTest.FindsOnlyUnchangedPages` found 1,021 of 1,024 equal pages once, after large builds.

**Symptom.** The test failed. No page was wrong: a repeat fork identifies such pages by their digests.

**Cause**, by reading. The machine's counters showed 7.9 million migrations by proactive compaction, and the kernel counts them only at the end of a batch.
A page with a migration entry, or one that moved between the reads, matched no frame, and nothing repeated the comparison.

**Fix.** A chunk with such a page is compared again, at most 16 times, after a read that waits for the migration. The conditions for equality are unchanged, and so is that test.

**Test.** `FindsAPageThatIsMigratedDuringTheReads`, on a simulated page map, was seen to fail on the old code. The real failure was not repeated.
