# Getting the parent onto huge pages

## Problem

The pause is one `fork(2)`, and that copies page tables: 80 ms for 4 GiB on 4 KiB pages, against 4 to
5 ms on huge pages. Where transparent huge pages are in `madvise` mode, no ordinary program gets them.
An earlier survey had found that `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` took effect in 10 of 30 runs.

## Options

| Option | Outcome |
|---|---|
| The glibc tunable | Measured below. It misses thread arenas and direct `mmap` |
| `MADV_COLLAPSE` inside `ff_fork` | Not built. At 0.3 to 2 GB/s it moves 2 s or more into the start latency |
| `flockfork run` stays alive and collapses the program from outside | Not built. It would cover static programs, but it copies every byte, needs `CAP_SYS_NICE`, and can lose the race against the call |
| A `prctl` that forces huge pages | The kernel has only the opposite one |
| **A preloaded library that advises before first use** | Chosen |

Share of anonymous memory on huge pages after filling 200 MB, 30 runs each (Linux 7.3, glibc 2.36):

| Allocation | Tunable | Preloaded library |
|---|---|---|
| 2,000 `malloc` calls of 100 KB | 97–98% | 97–98% |
| One `malloc` | 98% | 98% |
| One `mmap` | 0% | 99% |
| 2,000 `malloc` calls of 100 KB in a second thread | 0% | 96% |

The tunable's random failures did not reproduce with this small C program, so the choice rests on the
last two rows. minimap2's index reaches 98% with the library. The cost is 4 ns per `malloc` and `free`
pair (13.7 to 17.6 ns).

## What shaped the library

- Interposing `mmap` and `sbrk` is not enough: glibc's malloc calls them internally. The library wraps
  the allocation functions and looks at what the allocator obtained.
- Advice on the heap does not extend to later `brk` growth, so each new break needs another call.
- malloc writes a chunk header into new memory before the wrapper runs, which leaves that 2 MiB on
  small pages. Growing the heap 128 MiB at a time limits the loss to under 2%.
- The first draft guessed the kind of chunk from its size and address. That would have advised the
  64 MiB around any small allocation of another allocator, thread stacks included. It now reads the
  chunk header, and only if the allocator is glibc's.

## At full size

`bench/huge_page_share.py` started minimap2 with its 3 GB index 30 times on a busy machine. Every run had
98.5 to 98.7% of its anonymous memory on huge pages.
