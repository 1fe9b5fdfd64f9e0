# Sorted output

The main job writes 94 GB of SAM in 52 s. Sorting it on the submitting host would take an estimated 1,000 to
3,000 CPU seconds, so the clones' hosts sort, exchange and compress, and the command joins BGZF blocks.

## Options

| | Hosts own ranges, filled while tasks finish | Sorted runs, merged by range at the end (chosen) |
|---|---|---|
| Exchange | Overlaps the alignment | Overlaps the transfer to the submitting host |
| Splitters | Guessed from the first tasks. Input that was sorted before, or unmapped reads at its end, overload one owner | From samples of all records |
| A lost host | Had a part of every task: the whole job runs again, unless senders keep their runs too | Had whole tasks: 1/64 of the job runs again |
| A task that runs twice | Every owner must keep the same one of the two outputs | The output that counts names its runs |
| A slow host | Delays every sender, and its own range | Takes fewer range tasks, but still serves its runs |

The first option was not built. Its advantage is small: no block can be written before the last task has ended, and
from then on the submitting host's link carries the whole file, while each other link carries 1/64 of the runs.

## Details

- **Splitters** are (key, task index), which spreads a deep locus or the unmapped reads over ranges. With the
  ordinal in the task as well, a program whose output order varies, as STAR's does with threads, would lose or
  duplicate records after a recomputation. One task's records of one key therefore stay together.
- **Ranges** have `sqrt(n)` of the `n` samples, from 2 to 128 MiB. The first rule aimed at 256 ranges. A million
  reads then had 189 ranges, each of which costs a process and two messages for each host, and their merge took 6.7 s
  on four clones.
- **Samples** start at a pseudorandom phase in each run. Runs of shuffled reads have equal distributions, so
  samples at equal quantiles would form as many clusters as one run has samples.
- **Runs** are zstd frames of 16 KiB. A range fetches about one frame too many from each run: by calculation 30%
  more than its own bytes in the main job. That share grows in proportion to the job.
- **The exchange** uses member messages, which already have TLS, fencing and a memory bound. Each costs its
  recipient up to one etcd read, about 65,000 in the main job. Alignment needs no etcd, but the merge does.
- **Inputs** are retained for recomputation. A copy of the main job's would double the submitting host's disk writes,
  and a second pass over the input takes as long as the first. So a task from a gzip file is kept as its decoder
  snapshot and file offsets. A replica of each run would need no input, but doubles the exchange and the disk space,
  and survives only one loss.
- **The index** comes from htslib, which cannot join indexes. A range lists groups of consecutive records with the
  same first and last 16 KiB window, and `hts_idx_push` replays them. The result has the bytes of `samtools index`.
  The replay is one call for each record, since the index counts records that way.

## Measurements

A local pool of 9 hosts with 400 Mbit/s links, on one 32-core virtual machine at a load average of 75 to 100.
minimap2 `-t2 -ax sr` aligned 1.5 million pairs, as three equal lanes, on 8 clones. One run each:

| | Until the last alignment | Merge of 68 ranges | Tasks recomputed |
|---|---|---|---|
| No fault | 10.6 s | 4.4 s | 0 of 300 |
| A host killed after 52 of 81 MB | 9.0 s | 9.4 s | 37 of 300 |

Both files and both indexes were equal. The timeout accounts for 3 s of the difference. For one lane in 189 ranges,
the file had 63,510,491 bytes, against 63,464,795 from `samtools sort`.
