# Concurrent page migrations could hide a changed page

Found by a model that read the code.

**Symptom.** None was seen. A repeat fork would give a clone the previous fork's page.

**Cause.** `move_pages` and its relatives are counted only at the end of a batch; see `journal/image-delta.md`.

**Rejected options.** The gauge `nr_isolated_anon` shows batches in progress, but it is exact only after
`vm.stat_refresh` has run on every core, and misses a batch that has moved its last page. Soft-dirty bits survive a
migration, but clearing them in the parent would disturb their other users.

One NUMA node does not exclude the moves, because `mbind` with `MPOL_LOCAL` migrates within a node.

**Fix.** The bytes of pages with equal frames are always compared, for at most 3 s or a quarter of the fork's remaining
timeout. The other pages count as changed, and are reused by their digests.
Swap slots are not read, since no migration affects them.

**Cost.** On a machine at a load of 200, the delta of a 1 GiB parent took 310 to 386 ms instead of 12 to 17 ms. Every
repeat fork starts that much later, also for a resident parent's jobs.

**Test.** `RejectsThatFrameIfTheMovesAreNotYetCounted`, on a simulated page map. On the old code it was the expected
failure `test_uncounted_migrations_hide_no_changed_page`.

Fixed; no fix is left to try.
