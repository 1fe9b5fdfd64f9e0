# Confirming equal frames without reading them

## Problem

Page maps of two processes cannot be read at one instant, and [some page moves are counted late](bugs/concurrent_migrations_hide_a_changed_page.md). So each repeat fork
read both snapshots through `/proc/PID/mem` and compared them: 0.55 s at 3 GB.

## Options

| Option | Verdict |
|---|---|
| Keep the base's digests, and hash only the new snapshot | Not built. It saves one of two reads and adds a hash |
| `process_vm_readv`, which copies once | It pins, and so breaks copy-on-write |
| Compare a sample of each page | Proves nothing |
| **Hold the frames while the page maps are read** | Chosen |

A snapshot's agent passes its pages to a pipe with `vmsplice`, which takes a plain reference to each. Migration, collapse, KSM and the split of a huge page all give up on a page
with an extra reference, and swap cannot free it. So the holder maps the same frame throughout, and no other page can occupy that frame. If the other process shows it meanwhile, both share one page.
The proof needs no counter. One reference covers a huge page, which `/proc/kpageflags` confirms during the hold.

Whatever a hold does not confirm is compared byte by byte, as before. That includes all pages if the snapshots are stopped, if the kernel's `vmsplice` copies, or if the parent has a seccomp filter, which could
kill the snapshot for the call.

## Measurement

`delta_us` of `tests/guests/repeated_forks 1 3072`, with three repeat forks in each run. Release 0.5.0 and this version alternated on 6 cores at a load average of 55 to 75.

| Pages | Holders | Bytes, ms | Holds, ms | The daemon's CPU for one fork, ms |
|---|---|---|---|---|
| Huge, 2 runs | The base | 412 to 432 | 17 to 20 | 2,390 to 2,510; 110 to 130 |
| Small, 2 runs | The base | 318 to 379 | 95 to 149 | 1,910 to 2,230; 240 to 310 |
| Small, 3 runs | Both, by chunk | 371 to 448 | 65 to 92 | 2,220 to 2,660; 240 to 300 |

The agents add about 39 ms of CPU for each GiB of small pages, as a separate loop of `vmsplice` showed. An agent has one thread, which is why a second holder helps.

**Wrong guess:** [image-delta.md](image-delta.md) dismissed this for its one pipe buffer per page. The pages need not all be held at once, and a buffer costs far less than a read.
