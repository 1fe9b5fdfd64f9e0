# Duplicate marking

A set of duplicates spans tasks, and a duplicate's mate and supplementary records can be in any range of the output. The budget is 5% of a sorted job.

## Options

Only the second was built. The sizes are computed for 800 million reads, 10,000 tasks and 2,500 ranges.

| Option | Cost |
|---|---|
| Decide within each range | No further barrier for nearby mates. Distant mates and supplementary records still need an exchange. A range could not end within a locus, so one with 30% of the reads would put 240 million records into one merge |
| Exchange signatures before the merge | About 20 bytes for each read, about 750 decision tasks, and two further barriers |

## Design

1. An alignment task marks the duplicates within each of its runs. It writes a second run with one signature for each set: the best member, the sort keys of its records, and 8 bytes for each other pair's position on the flow cell.
2. A decision task folds one range of signatures into a hash table. It fetches them in batches, and keeps at most 300,000 positions for each set and orientation, above which Picard counts no optical duplicates. One very large set therefore costs time, but bounded memory.
3. It writes the remaining duplicates as a run whose keys are indexes of output ranges. A merge reads its slices of those runs in the same requests as its records.

All three kinds of run use `ShufflePlanner`. The merges count the records for the metrics, so a template that loses in two sets counts once.

A template is identified by its task and its ordinal. A hash of its name would survive a repeated task that writes in another order, but would confuse reads with equal names.
So the signatures' checksum covers the order. If it changes, all decisions and ranges are computed again, which is why a stream is spooled.

## Picard's details

- It truncates tile, x and y to 16 bits, for ties and for distances.
- Its optical duplicates are all but one of each connected component. A sweep finds those in O(n log n), where Picard compares all pairs of a tile.
- By its source, it can miss the next duplicate after a template of which two unpaired reads both lose. We do not reproduce that.

## Results

`simulate_sample` gave 4 million reads with 10% duplicates, which minimap2 aligned to 30 Mbp. The first eleven fields of every record and the metrics equal Picard's, which took 63 s.
The records were the same with 50 tasks on two clones and with 9,904 tasks on three.

Three clones shared five cores of a machine whose load average was 30 to 60, so the speed of minimap2 itself varied by 40%. The last two rows therefore divide by its CPU time in the same run, from `perf`.
The runs alternated, and wrote BAM.

| | Sorted | Sorted and marked | Mean |
|---|---|---|---|
| Time | 59.4, 62.1, 81.1 s | 65.0, 84.8, 82.0 s | +14% |
| CPU time of minimap2 | 191, 204, 271 s | 213, 273, 264 s | +13% |
| Time, divided by that | 0.311, 0.305, 0.299 | 0.305, 0.311, 0.311 | +1.3% |
| CPU time of the pool, divided by that | 1.399, 1.360, 1.351 | 1.380, 1.393, 1.413 | +1.8% |

`MC` and `MQ` make the BAM 2.5% larger. Five busy cores hide the idle time at the two barriers, which a large pool would show.

A detached job of 6 million records on four clones gave the same bytes and metrics without a fault, after three kills of a clone's host 0 to 1.5 s after the alignment, and after two kills of the controller's host.

## Memory

These are a host's peaks of anonymous memory and memfd contents, without the index.

| Job | Input | Ten times the input |
|---|---|---|
| minimap2, 2 million reads, three clones on five cores | 126 to 151 MiB | 445 to 512 MiB |
| A mock aligner, 6 million records, one clone on four cores, tasks and ranges forced to their largest sizes, two runs | 358, 388 MiB | 660, 592 MiB |

So the peak does grow, up to a limit. Tasks grow until about 50 million reads, and ranges until about 100 million. We expected the second row to be flat, but its small job ends before the worker has added all slots.
In the large one the peak is five decision tasks of 110 MiB each. Over its 192 merges the worker's heap rises from 180 MiB and levels off at 390 MiB, probably in malloc's arenas.
