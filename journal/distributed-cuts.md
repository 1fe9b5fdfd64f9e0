# Finding the cuts on many hosts

One process inflated the whole input to cut it, and sent every byte in the tasks ([map-task-input.md](map-task-input.md)). That stopped at 4 to 6
million reads a second on any machine. The cuts had to stay what they were, and each depends on all earlier records of both mates.

All figures are from six cores of a shared 32-core virtual machine (Intel Xeon) at a load average of 40 and more, with the files in the page cache.
The input is 4 million pairs of 150 bases from `wgsim`, one `gzip -1` member for each mate: 622 MB with constant qualities, 1,163 MB with
realistic ones. At 61 µs a read, their alignment would take 488 CPU s. `cut_benchmark 64 R1 R2` gives the costs, with threads as hosts. **No figure is from separate machines.**

## Design

A scan returns about two bytes for each record before compression: its bases, whether it repeats the previous name, and rarely more. The controller
runs the unchanged `CutSelector` over those. A task is then a checkpoint, a number of records to skip and a number to take. So no offsets of records travel,
which would not compress, because the lengths of headers vary.

A scan guesses two things, and the previous scan proves both: its window and bit offset, and its first record. A scan that meets any error, a wrong
combined CRC or a doubtful end of FASTA is repeated with the sequential reader's state. So there is one parser and one set of messages.
On 1,000 random inputs from 13 compressor commands, 369 of them invalid, the cuts, texts, warnings and messages equalled those of the previous cutter.

## One gzip member

Constant qualities, three alternating runs:

| Option | CPU s | Wall s | Limit |
|---|---|---|---|
| The previous cutter | 6.4 to 7.3, in the controller | 1.6 to 1.8 | One host |
| A chain: each scan starts from the end of the previous one | 7.2 to 7.5 | 3.6 to 3.8 | One core for each mate |
| Traces of each range's last window as a function of its first, in two passes with different windows | 14.9 to 16.6, and 7.5 to 8.1 for scans | 3.9 to 4.3 | The six cores |
| **The same with markers, in one pass** | 5.4 to 6.4, and 7.1 to 8.3 for scans | 2.2 to 2.6 | The six cores |
| Tasks that scan and keep their range | Not built. It would save at most the traces, 1.2% of the alignment | | A host would hold marked text until the windows of all earlier ranges arrive, and the queue has no affinity |

Traces start only when the chain falls behind the consumer by half of the lookahead, so a small pool needs few.
A block without a dynamic header, or with a literal that is a marker, takes two passes. Unlike the earlier inflater, a trace therefore does not fail on such blocks.

| Input, one run | Traces and scans, CPU s | Of the alignment | Controller, CPU s | Controller's bytes, of the input |
|---|---|---|---|---|
| Constant, one member | 5.8 + 7.4 | 2.7% | 0.29 | 0.53% |
| Realistic, one member | 10.8 + 11.9 | 4.6% | 0.36 | 0.71% |
| Realistic, bgzip | 0.3 + 11.2 | 2.4% | 0.21 | 0.04% |
| Realistic, plain | 3.3 | 0.7% | 0.16 | 0.02% |

With whole windows in the checkpoints, the controller's share was 2.3 and 2.4%. Zeroing the bytes that no later text copies removed that for about 1.5% of the
CPU time of traces and scans.

On a local pool with four clones and `wc -l` as the program, 200 million reads (25 lanes for each mate) cost `flockfork map` 5.0 CPU s in all, and 7 MB of payloads.
Its peak memory was 41 MiB, against 29 MiB for 16 million reads. The lookahead is bounded, but the job keeps each task's payload and report entry.

## Reading once or twice

Reading the tasks again costs 9.4 to 11.2 CPU s, 2% of the alignment. Workers paid about three quarters of that before, to inflate their payloads; the rest is text
between a checkpoint and a task's start, which matters less for the larger tasks of a real job. Running a task where it was scanned was not built. It could save that 2%,
and one of two or three passes over the storage. But the ranges of two mates have different hosts, and which records pair up is known only after all earlier scans.

A file that only the submitting host has would cross its link three times. So the command scans it, as a chain for 7.8 CPU s, or with traces for 11.6 if the job is faster than the chain.

## Formats without entry points

A task that decodes a whole lane would have to end before the lane's first alignment, since a task reports nothing while it runs. Instead a task only starts a thread in its worker, which
decodes, scans, and appends its results to a job file that the controller follows. Two zstd files took 5.5 s and 25 CPU s, against 3.9 s and 22 CPU s in the previous cutter (one run each), which had a
thread for parsing. Frames of `pzstd` or blocks of BAM could be decoded in parallel; that is not built.

## What failed

- The fuzzer found a corrupt member whose error came three records earlier in a scan than in a sequential read. Stale Huffman tables were the first guess, and clearing them changed nothing.
  For a match with an invalid distance, ISA-L 2.30 counts bytes that it has not written, so the parser saw old contents of the buffer, as it had in the previous cutter.
  The decoder now drops the last 258 bytes before such an error, so its message can name a slightly earlier record. Near the end of its input, the same error also left a negative `avail_in`.
- Checkpoints at block boundaries seemed to suffice. `igzip -0` writes a whole file as one block, so a checkpoint can also hold ISA-L's state. Such a file is scanned as a chain.
- After the loss of a decoding host, each task waited 10 s for it before decoding the lane itself: 64 s for a small job. A worker now remembers the host, and the job takes 14 s.
- With `--data-path direct`, a changed input looked to each worker like a fault of its own mount, and the job reported only that all clones had exited. The controller now checks the paths then.
