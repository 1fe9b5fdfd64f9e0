# A full host evicted a block that it was about to reuse

Found by a CI run on a loaded machine.

**Symptom.** `ReceivedImageTest.NewParentNeedsNoMemoryForASecondImage` once fetched 589 pages instead of 0: one block,
and the 77 pages that the test duplicates.

**Cause.** `ImageCache::PrepareBlock` recycled lent blocks until the images fitted, and `EnforceLimits` then measured
again. If a lookahead thread had allocated a block in between, that evicted the lender's last block, which had not been
lent yet.

**Fix.** Both use one measurement. The next block's call handles the excess.

**Test.** That test, unchanged. 158 repetitions on four busy cores did not show the race. With a temporary sleep of 3 ms
before `EnforceLimits`, the old code fetched 1,101 to 4,685 pages in 5 of 5 runs, and the new code none.
