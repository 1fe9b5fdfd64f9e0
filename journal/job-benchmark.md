# Measuring the whole job and warm forks

## Problem

Host images and tasks had run only on local pools. `bench/job_benchmark.py` times the whole job against its floors and against
a peer, on separate machines. [performance.md](../docs/performance.md) has the machines and the current figures. Two pools of 64
hosts ran at the same time, and may have shared physical machines.

| Build | Commit |
|---|---|
| A | c6e5687: host images and repeat forks |
| B | 67b4461: speculative offers, and recycling of a repeat parent's image |
| C | 61940b0: `map` on tasks |
| D | 83d79d2 with the window's fix of e65bfd8 |
| E | 7585269, with the shim's private heap |

## Jobs

Seconds, in the order of the runs. All outputs had the expected checksum.

| Case | 0.3.0 | C | D | E |
|---|---|---|---|---|
| Resident parent | | 91.0 | 79.2; 72.8 with one cold host | 73.1, 76.5 |
| Resident parent, cold hosts | | 99.4 | | |
| Cold pool, new parent (its load) | 227.4 (8.3), 209.4 (3.8) | | 107.8 (16.0) | 101.4 (13.2), 129.4 (5.3) |
| Warm pool, new parent | | | | 75.2 (2.1) |
| 2 million reads, resident | | 2.33, 2.12, 2.00 | 2.15, 1.82, 1.86 | 2.17, 1.97, 1.83 |
| 2 million reads, a new parent after the full job | 21.0 with the load | | 19.6 | 3.1 |
| Hang, slow link, slow CPU, power loss, eight cut off | | | 71.6, 70.2, 71.6, 71.3, 75.1 | |
| Realistic qualities; peer 152.8; floors 26.5, 23.8, 59.9 | | | 84.8 on cold hosts, 70.5 | |
| Single member | | | 79.8 as the parent's first job, 82.1 | |
| Hard reads shuffled; peer 97.6 | | | 39.9 as the parent's first job, 36.2 | |
| Hard reads last; peer 122.0 | | | 40.4 | |

The peer took 235.2 s, with 171 CPU seconds lost to the hypervisor, and 182.5 s. The compute floor was 50.0 and 51.5 s. The single-member input has the same records, so it reuses that
floor and the checksum. The first of each three small jobs, which followed a full one, was always the slowest.

## Forks

Overhead in seconds, with the median clone's in parentheses. A ran on the other pool.

| Case | 0.3.0 | A | B | C | D |
|---|---|---|---|---|---|
| Cold | 25.9 (22.9), 17.2 (15.8) | 13.5 (13.8) | | 48.6 (43.2) | 17.0 (17.2), 13.9 (14.0) |
| Same parent | 12.5 (4.8) | 0.53 (0.55), 0.07 (0.41) | 0.58 (0.43), 0.25 (0.52) | 2.1 (0.52), 0.62 (0.41) | |
| New parent | 10.6 (4.7) | 5.8 (4.5), 5.9 (4.9) | 1.0 (2.4), 4.3 (2.5) | 2.2 (1.7) | 2.0 (1.6), 2.1 (1.6) |
| One cold host | | | | | 12.0 (0.59), 10.0 (0.53) |
| Incompressible, cold | | | 48.2 (28.5), by address | | 25.9 (25.7), at random |

E took 22.9 (19.9) cold and 9.8 (0.55) with one cold host; one of its hosts may still have run D. The output of one cold fork of B was lost.

Fork overhead is that of the clone that finishes last, so a slow machine can put it below the median. In the six forks of the
same parent, the largest overhead of any clone was 1.70, 1.20, 1.38, 1.41, 2.14 and 0.82 s, and without a fork 1.38, 0.98, 0.70,
0.75, 0.95 and 0.56 s. The median without a fork was 0.03 to 0.13 s.

## What the runs found

- **The ordered window oscillated** ([task-scheduling.md](task-scheduling.md)). The next run after the fix took 79 s instead of 91,
  and its inbound rate no longer fell to a third four times.
- **A job for another sample found no page to reuse**, in 0.3.0 too. The shim parsed its configuration on the program's heap, so the
  length of the input's path shifted the index within its pages. Those allocations now come from a static buffer: 19.6 s became
  3.1 s. Padding the heap would leave the freed blocks, and a thread with its own arena would make every program multithreaded;
  neither was built. A program that copies its own arguments to the heap still shifts its index.
- **A new parent's image went to fresh memory** in A, where a first touch costs up to 3.5 s per GB, although the earlier parents had exited.
- **Cold delivery collapsed.** In C's cold fork, 49 hosts left the group 93 times in 11 s, with queueing delays of 10 to 290 ms in a sample, and 42 rejoined
  only after 33 to 48 s. E's second cold job repeated it: 62 hosts left 122 times, mostly while the stream offered over 100 MB/s and they
  received 10 to 30. The two faster cold jobs had 2 removals each, and the cold forks of 17.0 and 22.9 s had 0 and 31. See [page-successive-stalls.md](page-successive-stalls.md).

## The submitting host's output path

`experiments/output_path` has a mock aligner, with which six hosts of 3 cores keep 5.7 of the submitting host's 8 cores busy.
The job has 24 million reads and 11.2 GB of SAM.

| Change | Before | After |
|---|---|---|
| Sleep for 150 µs on a full pipe, instead of a wake-up for each read of 64 KiB. Alternating jobs, s | 13.4, 13.8, 13.7 | 13.5, 13.4, 13.2 |
| CPU seconds of the command without inflation, and of `cksum` | 22.9, 25.6, 25.0 | 24.7, 23.2, 22.2 |
| `pipe_writer` alone, 4 GiB beside seven busy cores, s | 2.66, 3.29 | 2.26, 2.34 |
| Retain inputs from gzip files as offsets. The command's peak memory in a sort of 48 million reads, MiB; other commits lie between | 757 | 455 |

A pipe of 16 MiB was refused without `CAP_SYS_RESOURCE`. No parameter of zstd pays for itself on 30 MB of minimap2's SAM:

| Parameters | Ratio | Compression, MB/s, on a loaded machine |
|---|---|---|
| **Level 1** | 5.14 | 281 |
| Minimum match of 5, of 6 | 5.04, 5.14 | 315, 277 |
| Hash table of 2^8, of 2^10 entries, for fewer chance matches in bases | 4.66, 5.12 | 459, 290 |
| `lazy2`, `btopt`, with small tables | 5.38, 5.63 | 72, 14 |

`lazy2` would save 4.5% of the bytes for about 1,000 CPU seconds a job, which a full pool does not have.

## The runs for release 0.4.0

Other machines, alternately with 0.3.0. Another pool of up to 250 hosts was busy until the second cold job. Every host sent every other one a datagram each 10 s,
because the first packet to an idle peer took 25 ms instead of 3.7. Seconds, in the order of the runs.

| Fork overhead (median clone) | 6a53c49, 62 clones, an earlier pool | d7bd10e | f355bbb | 0.3.0 |
|---|---|---|---|---|
| Cold | 12.5 (12.3); 11.9 without the cap, on a shorter slice | 13.9 (14.0) | 16.7 (16.2), 16.1 (16.0) | 16.9 (16.1), 15.7 (15.4) |
| Its removals | 0 | 0 | 21, 18 | 0, 0 |
| One cold host | | 10.8 (0.51) | 9.5 (0.43), 9.4 (0.46) | |
| New parent | 2.02 (1.61) | 1.77 (1.38) | 1.39 (1.25), 1.90 (1.26) | 4.26 (3.55) |
| Same parent | 1.26 (0.34), 1.06 (0.31) | 0.40 (0.36) | 0.70 (0.37), 1.29 (0.32) | 5.58 (4.45) |
| Resident time | | | 0.155, 0.164, 0.163; 1.47 for a new parent | |
| Incompressible, cold | | | 26.7 (26.0) | |

| Job | 1d2ae4b | 0.3.0 |
|---|---|---|
| Resident parent | 68.3, 72.6, 65.6 | |
| Cold pool, new parent (its load) | 93.7 (12.0), 102.7 (10.4), 99.9 (14.7), with 6, 87 and 71 removals | 245.5 (13.3), 201.0 (5.5), 225.6 (9.3) |
| 2 million reads | 1.80, 1.51, 1.55; 1.78, 1.90, 2.04; 1.86, 1.96, 1.92 | 14.7, 17.1 with the load |
| The same with one host that has just started | 2.40; 2.23, 2.15, 2.42 | |
| The same as a parent's first job | 2.79, 3.12, 2.82 | |
| Sorted BAM | 88.3, 90.8, 92.2 | |
| The same with a power loss in the alignment; in the gather | 102.7; 109.5 | |
| 40 million reads, sorted; piped into `samtools sort` | 25.9, 25.7; 73.7, 79.0 | |

The peer took 215.3 s. The floors were 47.6 s for compute, 42.6 for input and 44.0 for output, and the sorted file needed 22.7 s on the link. The job became faster,
but its floor fell by more, because this submitting host received 414 MB/s. Its eight cores need 52 to 57 s for the job. The faults and input kinds were not repeated.

A host was lost during the first job of 0.3.0. The first run with a power loss in the gather failed on a full disk, which afterwards had 1 GB more free than the file
needs. The second used at most 0.3 GB more. The cause is unknown.

## Mistakes

- The first link probe, 4 s to all hosts, gave an output floor of 96 s, which the job beat. The best of four probes still gave 92 s.
  Why plain TCP receives more slowly than the job is unknown. The floor now uses the best inbound rate of a job too.
- A job of 0.3.0 was left running while its hosts restarted, and saturated the submitting host's link. A cold fork beside it made no
  progress, and nearly all its clones reached the source timeout.
- With pipes of the default size the peer's `igzip` was busy for 56% of the time. Larger pipes gained little, because the
  submitting host's cores limit the peer: its zstd takes 340 CPU seconds to compress and 240 to decompress. `seqkit split2` was not tried.
- A fork of 63 clones leaves no cold host for a fork of 64, because its standby is warm too.
- A cold run began 10 to 20 s after the daemons had been restarted, which probably disturbed it ([page-successive-stalls.md](page-successive-stalls.md)).
