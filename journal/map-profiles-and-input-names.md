# Profiles as data, the input's name, and BAM input

## Problem

Profiles were C++ initializers, so a new aligner needed a rebuild. Tasks are plain text, but the program saw the path
`reads.fq.gz`: hisat2's wrapper then starts `gzip -dc` into a FIFO, and Python's `gzip.open` fails. Pipelines pass
`--readFilesCommand zcat` and `--gzip-compressed`, which move the open into a process that has no index.

## Options

The rejected options were judged on their design. None was built or timed.

| Option for the name | Verdict |
|---|---|
| Deliver gzip under a `.gz` name | Breaks `awk {}` and others that rely on plain text. hisat2's wrapper would still read it in `gzip` |
| Strip the suffix | That path does not exist, and hisat2's and kraken2's wrappers test it. A link would need a directory on every host |
| Always pass the installation's empty file | Changes the `@PG` line of every job on gzip files |
| Pass that file unless a profile sets `ignores_gzip_suffix` | Chosen. The cost is that an unknown program no longer sees a compressed file's name |

Decompression options are removed from the command before it starts. That does not reach into scripts. The shim could
execute such a process again without the option, but a script's process would lose the name that selects its profile.

hisat2 reuses splice sites from earlier reads, so its profile vouches only with `--no-temp-splicesite` or
`--no-spliced-alignment`. That is the reason for `required_options`.

`flockfork-encode` converts BAM on the submitting host, and the cutter reads the result as a stream. The cuts therefore
equal those of the FASTQ. Sending BGZF blocks to the hosts would save that host's CPU time, but needs a second cutter
that parses BAM. For `{1} {2}`, two processes each decode the whole file, so neither mate can block the other.
