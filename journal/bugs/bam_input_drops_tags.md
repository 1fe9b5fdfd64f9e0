# A BAM input lost its methylation calls, UMIs and read groups

Found by a tester (a model).

**Symptom.** No record of the output had `MM`, with status 0.

**Cause.** The conversion to FASTQ dropped all tags.

**Fix.** htslib writes the tags into the FASTQ headers, after a marker. The worker removes them before the program reads its task, and the encoder appends them to the records.

| Option | Verdict |
|---|---|
| Let the aligner copy the comments, with `-y` or `-C` | hisat2 and STAR cannot, it changes the user's command, and it puts `MM` on hard-clipped records, where the offsets are wrong |
| Join the input and the output on the submitting host | That host is the bottleneck, and never sees the records of a sorted job |
| Send the tags beside the task's reads | The split check, the spool of `--sort` and a new fork would each need a second payload |
| In the headers | Chosen. Tags that are longer than the bases also count for a task's size |

A name alone does not identify a read: `bwa mem` without `-p` removes `/1` and `/2` and sets no mate flags, and lanes can repeat a name. So the bases decide first.
A list of names alone does not identify an earlier alignment either: `XM`, `XC`, `XT` and `ts` are aligners' tags with one type, and barcodes, adapter marks or signal offsets with another.

**Other output formats.** The first fix passed any output but SAM through, so the PAF of `minimap2 -y` still lacked `RX`, with status 0. The encoder now fails
such a task and names the tags. Appending them to PAF would cover one format, and giving them to the program as comments would change the output of programs that copy headers.
The format is known only from a task's output, so the refusal cannot precede the fork.

**Test.** `test_records_keep_the_tags_of_their_reads`, and the tests that follow it.
