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

**Test.** `tests/state/memory/foreign_collapse.c`. It failed on the old code.

The remainder, a later write to the block, is a known issue, `foreign_collapse_is_missed_after_write`. The write removes the huge page's entry without an
event, and `thp_file_mapped` does not say which process has mapped one, so no later search can find a trace.

**Attempt at prevention.** The kernel does not collapse a block that maps another page, so a build put a zero page into
each discarded block. The script then passed 6 times of 6. But a discard takes effect only after its event has been read, and
nothing reports when. With a loop of collapses beside a loop of discards, the clone committed the old byte 3 times of 3.
An incomplete block cannot be protected in that way at all, since only the process could remove the page again. The
change was dropped.

**Attempt with `MADV_NOHUGEPAGE`**, which the `madvise` of `libflockfork` could give before each discard. The script's guest made those calls itself, three times for each row.

| Range of the advice | Outcome |
|---|---|
| The discarded block | The right byte. But the mapping is split, and a later `mremap` of it failed with `EFAULT` |
| The whole mapping | The right byte, and `mremap` works. The mapping then gets no further huge page, and each discard of an allocator must look up its mapping |

Neither covers a discard that bypasses the library, as in every Python program, nor an incomplete block. Both were dropped.

The kernel sends no event for the collapse, leaves no trace after a write, and refuses it only where it also refuses the
pager's own. So the one remaining fix is that advice for every mapping of the image, which ends [huge pages](../huge-pages.md) in all clones. It was not built: random reads took
174 to 226 ns on small pages against 141 to 151 ns, in every job, and the trigger needs a privileged process that advises the memory of another.
