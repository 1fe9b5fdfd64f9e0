# Sorted output

The main job writes 94 GB of SAM in 52 s. Sorting it on the submitting host would take an estimated 1,000 to
3,000 CPU seconds, so the clones' hosts sort, exchange and compress, and the command joins BGZF blocks.

The exchange, the retained inputs and the recovery below were later replaced: see [sort-shuffle.md](sort-shuffle.md) and [output-parts.md](output-parts.md).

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
- **The exchange** uses member messages, which already have TLS and a memory bound. Their fencing cost the recipient
  up to one etcd read each, about 65,000 in the main job, and stopped the merge without a quorum. Runs never change and
  have random IDs, so a superseded attempt can do no harm, and workers use `ff_receive_unfenced_message`.
- **Three ranges for each host** are in progress. The first rule allowed 48, which by Little's law fill a link of
  310 MB/s only if each takes under 2.8 s. That limit binds only above 23 hosts, and its removal was not measured there. With
  6 hosts, 13 and 18 ranges took 17.5 and 17.6 s. A worker remembers a lost run file until the next recovery, so that
  the waiting ranges do not each add a timeout.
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

### Separate machines

The submitting host has 8 cores and also runs etcd, and six hosts have 3. Reads are from an 80 Mbp genome. One run each.

- With minimap2, 24 million reads took 110.5 s to align and 19.2 s to gather; to SAM in a pipe they took 110.9 s. The encoder
  had 4.7% of a host's samples during the alignment, 1.9% in zstd, and was left alone.
- The hosts' cores limit the gather here, at 60 to 80 MB/s. The command then needs under one core, so a parallel
  writer and a cheaper index replay were not built, nor was the over-fetch reduced.
- With `experiments/output_path/mock_aligner.c` and 48 million reads, unfenced messages reduced etcd's CPU time from 13.6
  to 3.4 s. The gather took 25.8 instead of 29.3 s, but the machines' speed changed by more between those runs.
- **The page cache would have limited 64 hosts.** These machines fault in memory from the hypervisor, and a buffered
  write reached 153 MB/s beside other work, and 193 MB/s in a job. An earlier gather on 64 hosts had run at 196 MB/s.

| Writing the output | `write` of 1.6 GB, two runs | A job with 11.2 GB of SAM | Its command, without inflation |
|---|---|---|---|
| `sync_file_range` | | 58.0 s | 72 CPU s |
| **`POSIX_FADV_DONTNEED`**, which also frees the written pages | 1.7, 1.8 GB/s | 17.2 s | 24 CPU s |
| `O_DIRECT`; needs aligned buffers and a second path for other file systems | 2.8, 4.0 GB/s | Not built | |

The next program of a pipeline now reads the file from the disk. The final `fsync` and the exit took 0.2 s.

When the submitting host's link is the limit, repeated ranges took a third of it: see [task-scheduling.md](task-scheduling.md#a-full-link).
In that gather of 15.2 s, one of eight hosts was killed after 3 s, and in another run paused. These took 17.6 and 16.6 s, and
wrote the same bytes.
