# CRAM output and flag counts

**Problem.** Users keep CRAM, and converting a genome on the submitting host takes longer than aligning it in the pool. An encoder needs
the reference's bases, which the aligner's index does not supply, and the header needs an MD5 sum of each sequence.

## Design

- The controller scans the FASTA file once, beside the program's load and, for a sort, beside the alignment. The result is the sums and a table of
  blocks of at least 512 Ki bases, each with its stored range and a CRC-64. No `.fai` is read, since an outdated one would corrupt the output silently.
- A task first writes BAM records without compression, and lists the span that they cover of each sequence. The worker reads those blocks into sparse
  memory files. A second run of `flockfork-encode` writes containers, which the job concatenates. The `.crai` lines of the parts merge by an addition.
- A sort therefore reads the reference about once more in all, whatever the host count. In an unsorted job each task covers the whole
  genome, so each host keeps the blocks that it has read: 3 GB of memory for a human.
- The merge counts the flags after duplicates are marked. Without a sort, the task's encoder counts them.

## Options

| Question | Option | Outcome |
|---|---|---|
| How htslib gets bases | The FASTA path | It loads each chromosome whole for each task, needs a `.fai`, and would download a URL |
| | `embed_ref=2` or `no_ref` | Needs no reference, but the file stores bases that samtools' does not. Not measured |
| | **`REF_PATH=/proc/self/fd/%s`, with descriptor numbers as the `M5` of a discarded header** | htslib maps such a file, so only the touched pages need to exist. It has no path or URL to try |
| Threads | htslib's pool | Its trials of codecs depend on timing, so a repeated merge could write other bytes and restart the output. Not tried |
| | **One thread for each task** | The bytes do not depend on the clone count. A host runs several merges at once |
| Finding the spans | A third run that reads the records | The first draft. The merge sees each record anyway |
| A host's own copy of the reference | Read it if the checksums agree | A clone sees the parent's files and not its host's, so there is none to read |
| `MD` and `NM` | **As samtools: dropped where a reader can compute them** | Storing them would make the file larger than samtools' |

## Numbers

2 million simulated reads of 150 bases at a coverage of 30, aligned beforehand and replayed by awk, so that the job is only its data path. Two clones
shared 5 cores of a loaded machine. Three alternating runs:

| Output | Seconds | Bytes | Above `samtools view -C` |
|---|---|---|---|
| Sorted BAM | 10.1, 11.1, 9.0 | 110,262,911 | |
| Sorted CRAM, 55 ranges | 8.4, 8.9, 6.5 | 37,848,443 | 0.39% |
| Unsorted BAM | 8.5, 7.8, 7.4 | 187,903,046 | |
| Unsorted CRAM, 429 tasks | 11.0, 9.6, 9.6 | 36,783,623 | 2.3% |

For 350,000 sorted records, which is one range of a genome, htslib takes 1.0 s for CRAM and 3.2 s for BAM.

Small tasks cost an unsorted CRAM time and bytes. These had 4,700 records, half a container, and htslib tries every codec on a writer's first three
containers. With 2,000 records a task, the file was 12% larger than samtools'. Sorted, the same 80,000 records in 11 ranges were 0.7% larger.

The scan of 3.07 Gbp in the page cache, as the whole time of a job of 100 reads (0.25 s with a small reference):

| Scan | Seconds |
|---|---|
| A thread for the MD5 sum of each long sequence, with 768 MiB pending at most | 4.3, 4.4, 4.4 |
| And the parser's loop with explicit vectors | 2.1, 2.1, 2.1, with 8 s of CPU and 0.9 GB of memory |

A sorted job waits for the scan only before its merge, or once four times its running tasks have finished. An unsorted one waits before its first task.

## Wrong guesses

- That a loop with a fixed count would make GCC 12 use vectors. It ran at 1 ns for each base, and was three quarters of the scanning thread.
- That a sequence takes one descriptor in the encoder. htslib opens the file again, and a range with 10,000 sequences failed at a limit of 20,000.
- That the order of `@RG` lines does not matter. A CRAM record has the index of its line, so an unsorted job now refuses a task with another order.
