# The command side of `map` on tasks

With one slice per clone, a job of 200 million reads took 210 s warm for 52 s of alignment: the parent streamed
input until 111 s, and merged for 86 s after the last commit. The options below were weighed, not built, unless
they have numbers. All numbers come from a local pool on a shared 32-core machine with a load average of 40 to 150.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who owns the queue | The command. The parent only executes fork orders, so `map` and `serve` share `HeldProgram` | The parent: every byte would cross its process and its host's link |
| The split check | Three tasks on the job's own fork, whose faults also fetch the index | Forks of their own, as before: one more start, and a second code path |
| A queue client in the command | The guest library's calls, linked statically | `libflockfork.so`: it interposes `madvise`, and a copied executable would not start |
| Decompression | Whole outputs, on up to six threads, into new huge pages that `vmsplice` passes on | Streaming zstd: one more copy through its window, and only the oldest task could be decoded |
| `{}` for a stream or a resident parent | An empty file of the installation | A temporary file changes `@PG` in each run and is missing on other hosts. `/dev/./null` is not a regular file |
| The end of a job | Waits up to 0.5 s for the clones' records, or 10 s if they can name log files | Waiting for all: a lost clone without a spare host is not final for a long time |

## Measurements

minimap2 with a 3 GB index as a resident parent, 3 warm clones, 100 pairs, five runs:

| Until | Seconds |
|---|---|
| The parent's description has arrived | 0.008 to 0.010 |
| The fork has committed | 0.11 to 0.15 |
| The first task is assigned | 0.14 to 0.18 |
| The end | 0.25 to 0.38 |

The fork is most of it: capture ends after 42 to 50 ms, and restore after 113 to 120 ms.

`cat` on 10.4 GB of FASTQ from gzip, into a pipe, one run: 21 s, with 34 s of CPU time and 411 MiB in the command.
The cutter finished 0.8 s before the end, so this does not show the limit of the output path.

## What went wrong

**A cold job wrote nothing for 100 s.** Tasks that wait for pages leave the cores idle, so each worker started 33
processes. One host then installed 1,654,790 pages for 60,431 that it had received, and pages arrived at 22 and
40 MB/s in two runs. With two processes for each host they arrived at 55 and 120 MB/s. That is still slow, and the
machine's load hides the rest of the cause. A worker now adds slots only after its first task. Allowing one more
slot for each finished task gave the same start, but would cost a program with long tasks several of them on a large host.

**The time left was absurd after a cold start:** 1 min 36 s with 12 s to go, from the mean rate since the fork. The
rate is now that of the later half of the written tasks.

**Small tasks expose exit statuses.** `grep` fails for a task without a match, where it had found one in each slice.
