# Slicing reads for `flockfork map`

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

htslib was not used: Debian's `libhts-dev` conflicts with `prometheus-cpp-dev`, and its readers
cannot export their position in a plain gzip stream. ISA-L does the decompression; the record reader
is about 100 lines.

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
