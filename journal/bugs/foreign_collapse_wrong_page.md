# A clone committed a page that a foreign MADV_COLLAPSE had exposed

Found by a tester (a model), area `documented`: `foreign_collapse_wrong_page.sh`.

**Symptom.** It committed a byte of a block that it had discarded.

**Cause.** The pager searched only every 250 ms, and only blocks that an earlier search had seen discarded.

**First fix.** The pager confirms each discard within about a millisecond. It searches all blocks before a result, a task's
outcome or a message counts, unless `thp_file_mapped` is unchanged. That costs a read of `/proc/vmstat` for each, and
two requests for each incomplete block if the counter has changed.

This remains detection. It misses a collapse before the confirmation, and one whose block is written or completed, or
whose process exits, before the search. Failing on every huge page over a discarded block is wrong: a `MADV_FREE` that
the kernel refuses raises the same event and leaves the page.

`foreign_collapse_is_missed_after_write.sh` showed the remainder, a later write to the block. The write removes the huge page's entry without an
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

**Fix.** The kernel sends no event for the collapse, leaves no trace after a write, and refuses it only where it also refuses the
pager's own. So the restore gives `MADV_NOHUGEPAGE` to every mapping of the image, and the pager no longer collapses them.

- The advice follows the population of the complete blocks, whose huge pages stay. The other blocks are then discarded once, which undoes a collapse during the restore.
- Only the process can cancel the advice, by `MADV_HUGEPAGE`, as NumPy and the library that `run` preloads would. The seccomp filter makes that call a no-op.
  A filter on the image's addresses would miss a mapping that `realloc` has moved.
- A nested fork leaves the advice out of its descriptor, or its clones would get no huge page on a warm host either.
- The search stays as a second check.

**Test.** `tests/state/memory/foreign_collapse.c` now requires success and zeros in a clone, its child and its nested clone, with and without `MADV_HUGEPAGE`. It
failed on the old code. The script passes, and is removed. A task of `map` still had the advice after its own `MADV_HUGEPAGE`. Only Linux 7.3 was tested.

`test_running_clone_gets_huge_pages_of_an_image_that_it_cannot_change` and `RepeatForkFetchesOnlyChangedPagesIntoTheSameMemory` expected huge pages for blocks that arrive after the start. They now expect them in the next
process of that image.

**Cost.** A block that is incomplete when a process starts stays on [small pages](../huge-pages.md) in it, which on a cold host is nearly all of them. They take 2 MiB of page tables for each GiB.
Where transparent huge pages need the advice, the new memory of a clone that maps an image, and of the programs that it starts, is on small pages too.

| Measurement | Huge pages | Small pages |
|---|---|---|
| A chain of random reads, earlier | 141 to 151 ns | 174 to 226 ns |
| The same over 1 GiB in a clone, before and after the fix, on a loaded machine | 280, 316, 303 ns | 338, 493, 373 ns |
| `map` of 600,000 reads with minimap2 and an index of 380 MB, likewise. The load hides any difference | 6.4 to 12.7 s | 5.5 to 8.4 s |
