# A library in place of the record reader

`flockfork map` has its own FASTQ and FASTA reader of about 180 lines, over ISA-L. The reason first
given was that Debian's `libhts-dev` cannot be installed beside `prometheus-cpp-dev`. That is true
(they need different builds of libcurl), and `libhts3` has no headers. But it was not a sufficient
reason: htslib's parser is the header `kseq.h`, which `libminimap2-dev` also ships, and the build
already needs that package. `experiments/read_parsers` therefore compares the two.

## Speed

One million reads of 150 bases, 348 MB of text, one thread on an otherwise idle core. Seconds, three
alternating runs:

| File | ISA-L alone | `RecordReader` | kseq over ISA-L | kseq over zlib |
|---|---|---|---|---|
| gzip, constant qualities | 0.33, 0.37, 0.39 | 0.38, 0.38, 0.46 | 0.52, 0.52, 0.64 | 0.99, 0.98, 1.24 |
| gzip, realistic qualities | 0.57, 0.58, 0.68 | 0.63, 0.66, 0.76 | 0.77, 0.79, 0.94 | 1.67, 1.72, 1.67 |
| bgzip, realistic qualities | 0.49, 0.50, 0.56 | 0.53, 0.56, 0.66 | 0.66, 0.71, 0.85 | 1.54, 1.64, 1.97 |
| Plain | 0.07, 0.07, 0.09 | 0.12, 0.12, 0.18 | 0.25, 0.25, 0.28 | 0.26, 0.27, 0.28 |

The scan has to stay within 1.25 times bare decompression. The reader takes 1.03 to 1.2 times, and
kseq 1.3 to 1.7 times, because it copies every field. zlib's `gzread`, which would also replace the
loop over gzip members, takes 2.5 to 3.5 times and cannot resume in the middle of a stream.
libdeflate was not timed: it decodes only whole buffers.

## Damaged input

| Input | `RecordReader` | kseq |
|---|---|---|
| Cut before the `+` line | Error with the record | No error: a FASTA record |
| A header without `@` | Error with the record | No error: the record is skipped |
| A record without its `+` and quality lines | Error with the record | No error: a FASTA record |
| A short quality line | Error with both lengths | No error if the next header makes up the length; that record is lost |
| Cut inside the quality line | Error with both lengths | Error -2 |
| bzip2 | Error that quotes the first bytes | No error: no records |
| CR line ends | Error with the fix | No error: one record |
| A space after the bases | Accepted | Error -2 |

## Decision

The reader stays. kseq would miss the speed limit and drop reads without an error, and the checks to
prevent that need the line structure, which it does not expose. Decompression, the gzip header and
the checksum are calls into ISA-L. What remains around them is the loop over members, which its
interface leaves to the caller, and the check for bgzip's end marker.
