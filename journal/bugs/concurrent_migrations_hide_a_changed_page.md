# Concurrent page migrations could hide a changed page

Found by a model that read the code.

**Symptom.** None was seen. A repeat fork would give a clone the previous fork's page.

**Cause.** `move_pages` and its relatives are counted only at the end of a batch; see `journal/image-delta.md`.

**Attempt.** Nothing was built. The gauge `nr_isolated_anon` shows batches in progress, but it is exact only after
`vm.stat_refresh` has run on every core, and misses a batch that has moved its last page. Soft-dirty bits survive a
migration, but clearing them in the parent would disturb their other users.

**Test.** `test_uncounted_migrations_hide_no_changed_page`, an expected failure on a simulated page map.
