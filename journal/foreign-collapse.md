# MADV_COLLAPSE that the pager did not apply

## Problem

A block of the image becomes a huge page of the file before it is complete, and keeps its bytes when a process discards
it. `MADV_COLLAPSE` maps such a page without a minor fault. The seccomp filter of [host-images.md](host-images.md) covered
only the x86-64 `madvise` and `process_madvise`, and no test ran its guest, `image_advice.c`. On Linux 7.3:

| Route | Before | Now |
|---|---|---|
| `IORING_OP_MADVISE` | A discarded block had its old bytes | `io_uring_setup` and `io_uring_enter` fail with `ENOSYS` |
| `madvise` through `int 0x80`, below 4 GiB | The same | The filter covers i386 and x32 |
| `process_madvise` from outside, which needs `CAP_SYS_NICE` and ptrace access | The kernel accepts it on an incomplete and on a discarded block, on Linux 6.1 too | The kernel refuses it |

## Making the kernel refuse it

The pager's own collapse is a `process_madvise` from outside, so whatever refuses the one refuses the other. Detection alone left a wrong page, so
every mapping of the image [now has `MADV_NOHUGEPAGE`](bugs/foreign_collapse_wrong_page.md), and the pager collapses only copied blocks. None of these alternatives was built.

| Option | Verdict |
|---|---|
| Register for write protection | A cold clone would never get huge pages. The mode can be removed only by unregistering, during which discards and moves raise no event. It would suit a process whose image is complete at its start, but the mode already marks file mappings |
| `MADV_NOHUGEPAGE`, lifted for the pager's collapse | Only the process itself can lift it, so io_uring can too. Lifting it for one block splits the mapping, which fails a concurrent `mremap` |
| `PR_SET_THP_DISABLE` | Also takes huge pages from the clone's anonymous memory and from the programs that it starts |
| An anonymous page in each incomplete block | Only the process can remove it, and a discard does |
| Put only complete huge pages into the file | Costs a second copy of each page. Linux 6.1 fills the holes, and discards remain |

## Detection

A `UFFDIO_COPY` from an unreadable source fails with `EEXIST` on a huge page and with `EFAULT` elsewhere. Unlike the page map, that
needs no process ID, so it works for descendants. Every 250 ms the pager probes up to 2,048 blocks of one process,
if they are incomplete or have discarded pages.

This is detection and not prevention. The process can read the wrong bytes until the next probe, and nothing is found if it
exits, writes to the block or receives the rest of it first. A discard takes effect after its event has been read, so a huge
page over discarded pages counts only once a probe has seen the block without one.
