# The worker of `flockfork map`

A task is about 1 s of a host, and an unmodified program needs a new process for each. The clone is the
host's worker: it claims tasks, starts their processes, feeds their pipes and compresses their output.
The budget for all of that is 0.3 times the alignment.

## Cost

minimap2 `-t 4` with the 3 GB index, on one warm host of a local pool that was restricted to 4 cores. Other
work kept the load average at 50 to 75 on 32 cores, so only CPU time is comparable. One million reads are
173 tasks, on average a fourteenth of the full size, which is the worst case for fixed costs. CPU seconds
of alternating runs:

| Standalone, without index load and exit | The host: tasks, worker and daemon | Ratio |
|---|---|---|
| 56.0 | 66.2 | 1.18 |
| 60.1 | 73.4 | 1.22 |
| 62.8 | 59.5 | 0.95 |

The daemon has 8% of that, about 30 ms per process. Half of it maps small pages of the image with
`UFFDIO_CONTINUE`. A process has 1,200 page faults, since the huge page shim already advises its heap,
and clearing those huge pages is 1.5%.

With tasks of 12 million bases, one profile of 8 s had 90% in minimap2's own code, 3.7% in the worker's
(inflation and zstd level 1), 3% in the kernel for both, under 2% in the daemon and 0.8% idle. Pipes were
1.1%, so `vmsplice` was not tried. [map-exit-cost.md](map-exit-cost.md) has the one large cost.

## Tasks at once

| Option | Outcome |
|---|---|
| Cores divided by the thread option | Not built: it needs a profile for each program, and misses serial phases |
| One for each core | Not built: with `-t 4` on 4 cores, each task takes four times as long, and so does the end of the job |
| Two, and more while cores are idle | Chosen. A further slot ended with its task, so the count followed the load; [remote storage](data-path-on-separate-machines.md) made it stay for four. Full tasks took 2.0 s in two slots, and 5.5 s in five |

The guess that idle cores always mean spare capacity was wrong: see [map-on-tasks.md](map-on-tasks.md) for
cold hosts. The price of its remedy is that a program with few threads uses only two slots until the
host's first task ends.

## The program's threads

The worker is a copy of the program, with its threads and timers. A child of `fork(2)` would have none, but
cannot use the handle. So the worker suspends them in a handler of glibc's `SIGSETXID`, which programs
cannot block through libc. A thread that is executing in libc, the loader or the allocator may hold a
lock, and is signalled again until it blocks or leaves. After 1 s the worker starts anyway.

## bwa

50,000 pairs on a 10 Mb genome with repeats, `-K 1000000`, 15 tasks. One and two clones gave equal records.
Of 100,000 records, 12,311 differed from a plain run in some field, 4,014 in their position, and 33 of
those had a mapping quality above 0 in either run.

## What small tasks broke

- `grep` exits with status 1 for a task without a match, which the first tasks make likely. Its profile
  now accepts that status.
- The end of a clone's log no longer belongs to the process that failed. Standard error therefore passes
  through the worker, which quotes its last 900 bytes.
