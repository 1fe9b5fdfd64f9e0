# The speed changes of the genome job, each by itself

## Problem

The [runs on separate machines](data-path-on-separate-machines.md) and [the genome](genome-on-separate-machines.md) changed several things at once, so no gain was known by itself. Release 0.6.0
has none of those changes. They were ported without tuning, as the baseline of the data path's redesign.

## Method

A temporary build had a switch for each change. One job ran with none, with each alone and with all, in turn, three times. It sorted 4 million reads from one gzip member of 318 MB in MinIO to a BAM there.
**The aligner was a mock that sleeps** 60 µs for each read, and writes records without bases. Six clones, MinIO and the command shared eight cores of a machine with a load average of 77, and the link of MinIO had 1.5 Gbit/s.
All 21 outputs had one MD5 sum.

## The input side

| Change | Seconds | MB that the storage sent | Repeated tasks |
|---|---|---|---|
| None | 12.2, 15.6, 15.1 | 1,480, 1,531, 1,416 | 11, 20, 5 |
| A trace leaves its range in a job file for the scan (`range_copy`) | 13.3, 12.8, 13.1 | 1,023, 1,018, 977 | 2, 0, 0 |
| A lookahead of 12 ranges for each host, a limit on traces, and smaller first ranges | 15.5, 15.6, 15.2 | 1,560, 1,598, 1,555 | 0, 6, 2 |
| Scans and uploads leave their slots | 15.2, 15.3, 16.0 | 1,472, 1,502, 1,654 | 1, 10, 41 |
| A further slot stays for four tasks | 14.9, 15.3, 15.1 | 1,466, 1,419, 1,479 | 15, 5, 19 |
| Idle hosts repeat the last alignments of a sorted job | 14.9, 15.1, 15.4 | 1,481, 1,541, 1,551 | 9, 34, 23 |
| All five | 14.5, 12.3, 12.3 | 1,002, 927, 918 | 46, 11, 9 |

Only `range_copy` has a gain of its own here: a third of the storage's bytes, and 2 s of 15. The first run of all, without any change, was the fastest, for a reason that we did not find, so the
bytes are the firmer result. The larger lookahead alone makes the storage send 6% more.

The other four are aimed at cores that idle behind a slow storage or a repeated scan, and at the tail of 64 hosts. Hosts that share their cores cannot show that, so this job neither proves nor refutes them.
They stay because the genome's 1.40 F was measured with them.

The storage still sends the input three times, where a trace and a task would need two. A task starts at the checkpoint before its first record, and small tasks share checkpoints; we did not measure how much of the rest that explains.

## The output side

The same method, at a load average of 57 to 118: 2 million reads from a plain file to a marked CRAM file, on two clones. The mock did not sleep, and wrote the bases at arbitrary positions. All 12 outputs had one MD5 sum.

| Change | Seconds |
|---|---|
| None | 9.2, 8.9, 8.4 |
| A sorted job runs 500 million bases for each clone, not 100 million | 8.9, 7.8, 8.5 |
| Cores + 2 merges on a host, here 10 instead of 8 | 9.4, 8.3, 8.7 |
| The encoder's heap on huge pages | 8.8, 7.9, 8.6 |

No difference exceeds the spread of its runs. Eight merges on each of two clones already fill eight shared cores, and the input is only 1.5 times the old limit, so the first two changes could hardly gain here.
