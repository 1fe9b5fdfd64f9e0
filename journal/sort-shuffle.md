# The shuffle of a sort

The command sent one slice for each task and range: 24 million for a genome of 10,000 tasks and 2,400 ranges.

| Option | The controller sends | Cost |
|---|---|---|
| Ranges chosen early, and runs pushed | Little | See [sorted-output.md](sorted-output.md): a lost host has a part of every task |
| The controller locates slices from the key samples | Tasks x ranges | A sample stands for 256 KiB, so each slice fetches that much too many |
| Groups of 32 runs are merged during the alignment | Groups x ranges | A second pass of zstd, which is 2.3 µs for each read, and a further level of recomputation |
| **One task for each host turns its block tables into a table of slices** | Hosts x ranges | One round of short tasks |

Only the last was built.

## Blocks and ranges

A range of a genome takes 12 KB from each of 10,000 runs. With blocks of 16 KiB that ended anywhere, it fetched and decompressed one further block of each run: 2.3 times its bytes.

| Option | Size of a record of 379 bytes | Compression, decompression | Fetched, by calculation |
|---|---|---|---|
| Blocks of 16 KiB | 102 bytes | 1.66, 0.71 µs | 2.3 times |
| Blocks of 4 KiB | 120 bytes | 2.12, 0.97 µs | 1.3 times |
| Blocks of 2 KiB | 135 bytes | 2.56, 1.15 µs | 1.2 times |
| Blocks of 4 KiB without Huffman coding | 146 bytes | 1.43, 0.53 µs | 1.3 times |
| **Blocks of 6 to 12 KiB with aligned bounds** (measured at 8 KiB) | 109 bytes | 1.56, 0.71 µs | Less than 1.05 times, in a unit test |

A task writes its run before the ranges are known. But both can prefer the same bounds: among the possible ends of a block or a range, each takes the key with the most trailing zeros.
A range then has 48 to 144 MiB. Jobs below 100 million reads keep ranges of equal sizes, because each takes 50 KB from a run. At 3.2 billion reads a block
again spans several ranges, and the third option above should be added.

To get a genome's shape from 4 million reads, we forced tasks of 400 reads and the largest ranges. In the merge phase zstd took 17% of libdeflate's CPU time before and 9% after, and everything
but libdeflate 58% and 45%. These are single runs, and libdeflate's own time differed by a factor of two between them, for a reason that we did not find.
The merge of 10,000 cursors itself takes 0.7 µs for each record. Prefetching the next cursor was not tried.

At first eight merges ran on each host, which suffices for BAM and its compression threads. A merge to CRAM has one thread, so the limit is now the core count plus two. Its gain was not measured.

## Where the time goes

`mock_aligner.c` on 2 million reads with constant qualities, three clones on 6 cores. Of all samples, libdeflate had 29% (6.7 µs for
each read) and zstd 10%. The merge took 3.2 to 3.5 s, and 16.6 s for 20 million reads, which is 5 µs of one core for each read, with its writes.

minimap2 on 6 million such reads took 47.6 s to sorted BAM, and 30.6 s alone on the same cores: 1.56 times, in one run. These reads cost only 28 µs each,
and everything else, the input included, 17.5 µs. By calculation that gives 1.29 for reads of 61 µs.

| Tried | Result | |
|---|---|---|
| BGZF level 5 instead of 6, in `samtools view` | Constant qualities: 11.7 instead of 13.5 CPU s, 0.1% larger. Realistic ones: 14.6 instead of 19.2 s, 0.6% larger | Not taken, so that the comparison with `samtools sort` stays fair. It is the largest gain left |
| zstd `--fast=1` for the runs | 122 instead of 107 MB/s, 21% larger | Not taken |

## Many hosts

The same job gave the same bytes on 3, 16, 36 and 48 clones. On 48, the first job of a new pool merged in 12.6 s and the next in 5.6 s.
The likely cause is the 2,256 new TLS connections, which would then cost 20 ms each. An overloaded pool can so exceed the
timeout of a read while all hosts are up. The first version then gave up those hosts, and the recomputation would have added load. Now the
controller first asks such a host itself. If it answers, the merge is repeated with a longer timeout.

## 200,000 contigs

The header has 5 MB. Each task received it, and htslib parsed it. Now a worker fetches it once, a task's own header is
compared by digest, and later tasks look names up in a hash table and give htslib two placeholders. That still takes 55 ms for each task.

| minimap2 to sorted BAM, CPU time of the whole pool | `minimap2 \| samtools sort` | Ratio |
|---|---|---|
| 2 million reads in 245 tasks: 120 s | 85 s | 1.42 |
| 8 million reads in 490 tasks: 375 s | 331 s | 1.13 |

One run each. The records of the larger job were compared, and were equal. A small job has small tasks, so it misses the target of 1.3. A table that the worker
builds once and the encoders map would save up to 13 of those 120 s.
