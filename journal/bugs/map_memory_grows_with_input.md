# The memory of `map` exceeded its documented 10 KiB for each task

Found once on 64 machines: 4.5 GiB for 200 million reads, from the submitter's files to a pipe.

**Measurements.** One run each, on four cores of one machine: gzip FASTQ of 150 bases, copied to a pipe. The figures are peak resident MiB.

| Reads | Clones | Default | Fixed `M_MMAP_THRESHOLD` | Output of a few bytes |
|---|---|---|---|---|
| 1 million | 4 | 84 | | |
| 4 million | 4 | 207 | | |
| 16 million | 1 | 173 | 120 | 133 |
| 16 million | 4 | 340 and 364 | 198 | 207 |
| 16 million | 16 | 349 | 195 | |
| 64 million | 4 | 501 | 289 | |

A consumer that reads nothing for 20 s adds nothing either: 8 million reads took 125 MiB with 2 clones, and 134 MiB with 8.

**Cause.** No state grows with the number of tasks to that extent, and more than four clones add nothing. What grows is the size of a few buffers: up to four local scans of up to 16 MiB of gzip for each mate,
and six loaded outputs, whose tasks grow with the square root of the input up to their limit. About 40% is freed memory that glibc keeps in the arenas of short-lived threads.
A machine with more cores has more arenas, and SAM of pairs has larger outputs. That may explain the 4.5 GiB, but was not shown.

**Not changed.** The fixed threshold was 5% slower in the largest run, and this path is the limit of a job that writes to a pipe. The manual now names the buffers.
