# Slicing reads for `flockfork map`

This describes one slice per clone, which [tasks](map-on-tasks.md) have replaced.

An ordinary gzip file can only be decoded from its start, its record count is unknown until its end,
and 64 clones should start at once. A restarted clone needs the same slice again, and the output has
to be in input order.

## Options

| Option | Verdict |
|---|---|
| Count the records, then cut | A pass before the start: about 60 s for the customer's 200 million reads |
| Deal batches round-robin | All clones start at once, but their output can be ordered only by recognizing batch ends in it, which needs knowledge of each program. A restart decodes the whole file again |
| Push consecutive slices as they are decoded | The stream is 100 times faster than one clone, so each clone spools 1 GB. The link carries text (4.5 times the bytes), or the parent compresses it again |
| Guess record starts after a seek | Not possible in gzip, ambiguous for quality lines that start with `@`, and mate files still need a count |
| **Scan once, and publish a decoder snapshot at each boundary** | Chosen; the only one built |

ISA-L's `inflate_state` is a flat structure of 87 KB that includes the window, so `memcpy` takes a
snapshot at any point, not only between deflate blocks. A clone resumes from it and pulls the stored
bytes at its own pace, from the file or from the parent. Nothing is spooled, the link carries
compressed bytes, a restart costs only its own slice, and the server keeps no state per clone. The
scan runs while the index loads, and validates the whole input before any output is final.

[map-read-parser.md](map-read-parser.md) compares the record reader with htslib's.

Boundaries by stored bytes differ between the plain and the gzip form of one file, and bwa's output
depends on boundaries. Files of up to 32 MiB are therefore counted first, which takes under 0.3 s.

## Scan speed

10 million pairs, 7.0 GB of text in two gzip files, one thread per file, three runs on a shared
32-core machine:

| Version | Decompression alone | Scan |
|---|---|---|
| Mate file in lockstep, one slice behind, with a new thread for each slice | 4.1 to 4.4 s | 7.4, 8.5, 9.3 s |
| First file on one free-running thread, and names found with `memchr` | 4.2 to 4.5 s | 6.4, 6.8, 5.1 s |

The first guess was that parsing cost as much as decompression. `perf` showed about 20%. The two
changes were not timed apart. The first slice is ready after 0.2 s, and the 64 slices have between
156,218 and 156,503 pairs.

## The full-size job

70 separate 2-core machines, 64 clones, minimap2 with the 3 GB index, 10 million pairs: 1.5 GB of gzip
streamed, 9.4 GB of SAM into `cksum`. Every run gave the checksum of one standalone run. One run of
each version, in this order; seconds from the fork:

| Merge | Page caches | First commit | Last commit | End | Peak memory of `map` |
|---|---|---|---|---|---|
| 8 ranges of 8 MiB in flight | Cold | 72.0 | 89.5 | 125.2 | 172 MiB |
| One stream per slice | Warm | 44.2 | 70.3 | 108.9 | 32 MiB |
| 8 ranges of 32 MiB | Warm | 37.6 | 53.7 | 77.9 | 405 MiB |
| 8 ranges of 8 MiB | Warm | 41.0 | 61.1 | 87.6 | 191 MiB |

The time after the last commit was 38 s with one stream and 24 to 26 s with ranges. 8 MiB was kept for
its memory.

Two wrong guesses showed in the interface counters and in `top`:

- Sharing the link equally among the clones was expected to keep all of them busy. But minimap2
  reads a batch of 50 million bases before it aligns, which is this whole slice, so all clones
  waited 14 s for their input, then all aligned, and only then did the merge start. The next
  section tries a remedy.
- The merge was expected to be limited by the link. With results compressed to 2.0 GB it is limited
  by the parent's two cores. Half of the daemon's share was page faults on two temporary copies of
  each chunk: without them, 610 MB cost it 1.5 to 1.9 CPU seconds instead of 3.0 to 3.3.

## Streaming the first slices first

`--max-streams 8` limits the blocks in flight and serves the lowest clone IDs first, so that the
merge could start while later slices are still being streamed. It did not help here.
[map-streaming.md](map-streaming.md) has the later runs that made it the default, and explains the 194 s.

Local pool, 24 clones, relay at 200 Mbit/s, warm caches, a 291 MiB index, 1 million pairs, on 32 cores
with a load average of 60 to 160; alternating runs:

| | First commit | Total |
|---|---|---|
| All clones at once | 21.1, 17.3, 20.1 s | 30.4, 26.7, 31.3 s |
| `--max-streams 8` | 22.0, 30.1, 22.7 s | 32.6, 41.6, 33.0 s |

On the separate machines, with a later build of paging and more load on the machines, it took
156 s cold and 194 s warm, against 141 s and 98 s before. That is not a controlled comparison. In the
warm run the parent sent most of the index again, and whether the staggered start caused that is
unknown. The first slices did not commit early in any of these runs. A likely reason, not verified,
is that the first clones still need their pages, which share the parent's link with the input.
