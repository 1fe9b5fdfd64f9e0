# Cutting reads into tasks

Slices ([map-slicing.md](map-slicing.md)) were shares of a file's stored bytes, and a clone read its
share again from the file. Tasks need cuts that depend only on the records, from input that can be read
only once. And the scan of the main job, 100 million pairs in two gzip files, took 62 s on the reference
cluster, more than the 52 s of alignment.

[distributed-cuts.md](distributed-cuts.md) has since replaced the second inflater and the payloads. The markers and the task sizes remain.

All figures below are from one 32-core virtual machine (AMD EPYC) at a load average of 10 to 23, with
the files in the page cache. The same single-threaded run took between 0.66 and 0.90 s on it, so only
alternating runs compare. The reads are from `wgsim -e 0.01`, 150 bases. *Constant* and *realistic*
name the qualities; both are `gzip -1`.

## Inflating

4 million pairs, three alternating runs. Wall seconds, then CPU seconds:

| Design | Constant | Realistic | Realistic, bgzip |
|---|---|---|---|
| 0.3.0's reader, one thread per file, without building payloads | 1.80, 2.01, 1.61; 3.1 to 3.5 | 2.77, 2.90, 2.53; 5.0 to 5.7 | 2.11, 2.02, 2.37; 4.0 to 4.5 |
| One inflating thread per file, and one that parses both | 2.00, 1.93, 1.59; 3.6 to 4.4 | 2.89, 3.00, 2.83; 6.1 to 6.3 | 2.18, 2.10, 2.35; 4.6 to 4.9 |
| **With a second, speculative inflater per file** | 1.11, 1.06, 1.13; 4.1 to 4.2 | 1.95, 1.71, 1.74; 6.5 to 6.9 | 1.40, 1.43, 1.44; 5.1 to 5.3 |

Moving the parser to another thread was expected to gain 10%, and gained nothing: ISA-L's symbol loop is
75% of the time, and the parser then misses its cache. It stays because one thread sees both mates, and
because inflating continues while a task is submitted.

At full size, as 50 single-member lanes per mate, one run each: constant 23.3 s and 89 CPU s, realistic
45.1 s and 165 CPU s, within 350 MiB. A link of 400 MB/s needs 40 and 74 s for those payloads. Confined
to three cores, the second inflater still gained 12 and 20% (1.81 and 1.91 s against 2.25 and 2.16 s).

| Other option | Result |
|---|---|
| rapidgzip 0.15.2 from conda-forge, `--count-lines`; Debian 12 has none | One file of 2 million reads on 1, 2 and 4 threads: 3.6, 2.3 and 1.3 s, and 3.6 to 4.5 CPU s, where ISA-L took 0.9 s. Realistic: 4.0, 3.9 and 2.1 s, and up to 7.9 CPU s, against 1.7 s. Why this build is so slow was not examined |
| BGZF members side by side (`experiments/parallel_inflate`) | 0.92, 0.48 and 0.23 s on 1, 2 and 4 threads, at equal CPU time. Adopted with two threads, for any file with small members. More would outrun the link |
| Large members side by side | Not built. Members of 1 GB would have to be held in memory, or read twice |
| libdeflate, as `bgzip -d` | 1.04 s against ISA-L's 0.92 s, and it cannot stop inside a member |
| Decoding only on the clones | Not built. A clone can start inside a member only with its window, and where a task starts depends on all earlier records of both mates. That takes two rounds over the link, which needs 40 s for one |

### Markers of eight bits

Parallel inflaters usually carry the unknown window as 16-bit symbols, in a decoder of their own. The
question was whether ISA-L could do the work unchanged. `parallel_inflate FILE markers OFFSET` counts
how many bytes of the unknown window a later window still depends on. Three offsets each:

| Text since the start | 64 KiB | 256 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|
| Realistic, `gzip -1` | 584 to 657 | 95 to 125 | 36 to 47 | 18 to 26 |
| Realistic, `gzip -6` | 2,675 to 2,790 | 374 to 390 | 58 to 66 | 23 to 24 |
| Constant, `gzip -1` | 440 to 515 | 229 to 260 | 196 to 199 | 179 to 186 |

The count never reaches 0, so overlapping ranges do not converge by themselves. The first plan used the
128 values above ASCII as markers, which fails for the main job: presumably each line of constant qualities is
copied from the last, which keeps 150 unknown bytes alive. But that file uses only about 30 byte values.
So the markers are all values that are not literals, and each deflate block's header is checked for
a literal that has become a marker.

1. The second thread searches its 8 MiB for a block header, and inflates twice, with two windows that
   together encode each byte's index. After 100 to 300 KB of stored bytes the markers suffice.
2. It inflates the rest once, block by block. Setting a block's final bit makes ISA-L stop after it.
3. The first thread arrives with the true state. If it stands at the same bit, and one table maps the marked
   window to the true one, it translates the text, continues the CRC over it and skips ahead.

Nothing guessed is trusted, and every error is found by the first thread. At first the literals came
only from block headers; one range in ten, and most ranges of the unit test, then ended within a few
blocks. Adding the bytes of the true window removed that. The search costs 2.4% of the CPU time, and
the translation 2.7% with AVX-512 VBMI; the scalar loop for other processors was not timed. In all,
speculation adds 5 to 25% of CPU time, so it pauses while the consumer is the slower side. A stream
gets no second thread, since reading ahead could delay its first tasks.

### Smaller steps

| Change | Gain by itself |
|---|---|
| A fast path for records that are already normalized | Parsing 2 million reads: 0.04, 0.04, 0.10 s instead of 0.15, 0.16, 0.13 s |
| Waking the parser once for 16 blocks | Kernel share of the CPU time: 3.9% instead of 6.8 and 7.8% |
| Prefetching the text in the parser | Its share: 9.7 and 10.1% instead of 10.6 and 11.6% |
| Compressing checkpoints | Payloads of 6 million pairs: 996 instead of 1,044 MB, for 1.5% of the CPU time |

## Payloads

Gzip travels as stored, after ISA-L's state at the start of a block of text. The main job's payloads are
2.5% larger than its files. A piece within four blocks, and all other input, is compressed anew:

| Constant qualities | Size | CPU speed |
|---|---|---|
| `lz4 -1` | 0.32 | 550 MB/s |
| `zstd -1` | 0.20 | 330 MB/s |
| **ISA-L level 1** | 0.23 | About 600 MB/s, by subtraction |

ISA-L's output is gzip, so a worker has one decoder. Two plain files of 2 million reads are cut in 0.7 s
and 2.8 CPU s. A worker decodes the largest task in 44 to 83 ms.

Workers no longer read a shared file system themselves. A payload is built before its host is known,
and a repeated task goes to another host. A reference into the file would therefore need a second path
on which a host without the file asks for the bytes, and the file would have to stay unchanged until the
last task. The submitting host reads every byte anyway, and its outbound link is less busy than its
inbound one, which carries the output. What is lost, and was not measured, is the CPU time for sending.

## Task sizes

Task `i`, from 1, ends after `10,000 × i` bases, and at most 12 million: 1.3 s of minimap2 on four cores.

| Schedule, for 2 million reads of 150 bases | Tasks | Largest, of a host's share among 64 |
|---|---|---|
| **Linear** | 245 | A half |
| 1/128 of the reads so far, at least 256 (computed) | About 650 | A half |
| 1/64 of them (computed) | About 370 | All of it |

3,000 reads make about 10 tasks, and the main job 3,100. Names are compared only from the point at which a task
is large enough, so the common record is never looked at beyond its line ends.

`bwa mem` ends a batch at `-K` bases, or 10 million times `-t`, and an even number of reads
(`bseq_read` in `bwa.c`). A task is the smallest number of whole batches that reaches its size. Names are
ignored then: after one single read in an interleaved file, every batch of bwa's own ends inside a pair, and
no cut would satisfy both rules. With `-K 200000` and reads of 40 to 150 bases, the tasks had the sizes
that bwa 0.7.17 logs for its batches, for one file and for two.
