# Where `flockfork map` forks an unmodified program

The fork has to come after the index is loaded and before the first read is consumed. `strace -f -y`
of Debian's binaries shows that no single libc call marks that moment.

| Program | Trace | Fork point |
|---|---|---|
| minimap2, bwa | Index, then `open` of the reads, with one thread | Open |
| kraken2 | The Perl wrapper opens the reads and checks two bytes for gzip, then executes `classify`, which loads and opens | Open, in `classify`. The wrapper gets `/dev/null`, or it would put `gzip -dc` in front |
| STAR | `ifstream` open, index, first `read` | Read |
| bowtie2 | `open`, `fstat`, one-byte reads and `lseek`, an output thread, index, then a reader thread's `read` | Read. For a FIFO it skips the one-byte reads |

## Detecting the first read

`read` can be interposed for zlib and libstdc++, but glibc's stdio calls it internally.

| Option | Verdict |
|---|---|
| Hand out an empty pipe, and poll `/proc/self/task/*/syscall` for a thread blocked on it | Not built. A program that uses `poll`, or passes the pipe to a child, would hang |
| Put the first byte in the pipe and wait until it is consumed | Not built. Empty slices have no first byte |
| Interpose `read`, and return a `fopencookie` stream from `fopen` | Chosen |

Until the fork the descriptor is the write end of a pipe. `fstat` reports a FIFO, and a read that
bypasses the shim gets `EBADF`, so the program ends and `map` reports that it never reached its fork
point.

## The path that replaces `{}`

A FIFO's path was the first idea. The real path is better: the `@PG` line then equals that of a
standalone run, so the merged file is byte-identical. The cost is that a program that selects its
decompressor by file name fails on a `.gz` name, loudly. If the command also names the file
literally (`minimap2 reads.fq {}`), the placeholder is spelled `./reads.fq` and matched as a string.

## Output written around the fork

minimap2 flushes part of a long header before the fork, and bowtie2's output thread can be in the
middle of it. Reading the size of the parent's output before or after `ff_fork` races with that
thread. So the shim first replaces standard output with a full pipe: a write either went to the
parent's output, or blocks and is restarted in each clone.

## Output that would be lost

Checking descriptors at the fork point is not enough. kraken2 opens `--report` at the end and ignores
a failed open, so the shim ends the job instead of returning an error. A wrong guess: STAR's list of
logs was taken from its output directory, and missed `_STARtmp/SJ.start_gap.tsv`, which it deletes.

Feeding the merged output back into a wrapper's pipe, which bowtie2's `--no-unal` needs, was
rejected: what the parent had already written into that pipe is unknown, so the header cannot be
completed exactly once.

## Commands that gave a wrong result with status 0

About 45 command lines that a user might try were compared with standalone runs, and 22 variants of a
FASTQ and a FASTA file (line ends, byte order marks, encodings, blank lines). The files all gave the
same output or a message that names the cause. The command lines found three faults:

| Command | Outcome | Now |
|---|---|---|
| `--input r1.fq -- minimap2 ... {} r2.fq`, and the same with STAR or kraken2 | Each slice was paired with the first reads of `r2.fq`. bwa and bowtie2 failed by themselves | Refused when the aligner starts |
| A clone writes a temporary file and renames it | The file stayed on the clone's host | `rename` and `link` are checked like `open` |
| `bwa aln` | Its binary header was repeated inside the output | Refused |

For the first, recognizing a mate file by its first read name needs no knowledge of the program, but
two assemblies that both start with `chr1` would be refused. Checking what a clone opens fails where
its host lacks the file. So the check was on the arguments, and only for the five known aligners.
[map-split-check.md](map-split-check.md) tells how that failed and what covers other programs.
