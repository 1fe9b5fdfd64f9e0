# A clone committed a page that a foreign MADV_COLLAPSE had exposed

Found by a tester (a model), area `documented`: `foreign_collapse_wrong_page.sh`.

**Symptom.** It committed a byte of a block that it had discarded.

**Cause.** The pager searched only every 250 ms, and only blocks that an earlier search had seen discarded.

**Fix.** The pager confirms each discard within about a millisecond. It searches all blocks before a result, a task's
outcome or a message counts, unless `thp_file_mapped` is unchanged. That costs a read of `/proc/vmstat` for each, and
two requests for each incomplete block if the counter has changed.

This remains detection. It misses a collapse before the confirmation, and one whose block is written or completed, or
whose process exits, before the search. Failing on every huge page over a discarded block is wrong: a `MADV_FREE` that
the kernel refuses raises the same event and leaves the page. `journal/foreign-collapse.md` says why the kernel cannot
be made to refuse.

**Test.** `tests/state/foreign_collapse.c`. It failed on the old code.

`foreign_collapse_is_missed_after_write.sh` shows the remainder. The write removes the huge page's entry without an
event, and `thp_file_mapped` does not say which process has mapped one, so no later search can find a trace.
