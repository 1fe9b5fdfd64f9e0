# BAM, BGZF and read groups in map

## Problem

Pipelines keep BAM, and `map` wrote only the program's own bytes. `samtools view -b` behind the job costs
the submitting host about 11 CPU seconds for a million reads, so 200 million reads would occupy 16 cores
for over two minutes, however many hosts align. The encoding has to run on the clones' hosts. But the worker
there is a clone of the user's program, which can hold its own htslib, kstring or zlib.

## Where htslib runs

| Option | Outcome |
|---|---|
| Debian's `libhts.a` in the shim, with hidden symbols | Tried first. The archive is not position-independent: `R_X86_64_PC32 against symbol stderr` |
| `libhts.so.3` as a dependency of the shim | Not built. Every process of every job would load it. It is not linked with `-Bsymbolic`, so a program that exports `kvsprintf` or `deflate` would replace those in htslib. A program with a newer `libhts.so.3` would share one copy with the shim |
| `dlmopen` before the fork | Not built. It gives a second libc whose thread state the worker's threads have not initialized, and a resident parent would load it while other threads are in the loader |
| **A program, `flockfork-encode`, for each task** | Chosen |

The shim's list of libraries is unchanged, and a test runs `samtools import` as the program. The task's
process writes straight into the encoder's pipe, so SAM is encoded while the program runs and the worker
never copies it. An encoder that is killed costs one more run of the task. The costs:

- The start of a process for each task: 9 ms of CPU time, the mean of 200 runs that exit at once.
- Every host needs the program at the submitting host's path. If pools with mixed prefixes appear, the daemon
  should pass the worker a descriptor of its own copy.

## Joining

The request travels in front of each task's input, so a resident parent has no state for it. It includes what
the parent wrote before the fork, compressed once, because BAM records refer to the `@SQ` lines by index.
The first task encodes the header. Each task's result is a complete BGZF stream, whose end marker the command
checks and removes. The command links no htslib. The results still pass through the zstd frame of all task
outputs, which keeps one code path.

A program that crashes inside a line makes the encoder fail too, and that error would not be retried. So the
worker holds the pipe's read end, and an error after the end of the encoder's input yields to the program's exit status.

`sam_parse1` turns a record with an unknown reference name into an unmapped one, with only a warning. The encoder
looks up both names first and fails.

## Read groups of lanes

A task could span lanes. Matching read names to lanes would keep the cuts independent of the lanes, but it is
ambiguous when lanes repeat names and the program drops or reorders reads. So tasks end with the lanes
when their read groups differ. For `bwa mem` this gives the batches of one run for each lane, which is how `-R` is used.

## The headers

`libhts-dev` needs `libcurl4-gnutls-dev`, and `prometheus-cpp-dev` needs `libcurl4-openssl-dev`, so apt removes one
to install the other. `install-dependencies.sh` installs `libhts3` and unpacks only the headers. Forcing the
package would leave apt with broken dependencies, and a download by CMake would make each new build directory need the network.

## Measurements

500,000 pairs of 150 bases from `wgsim -e 0.01` on *S. aureus*, with three quality values, and `minimap2 -t4 -ax sr`.
Two clones on a local pool from the bundle ran 173 tasks. The machine had a load average of up to 112 on 32 cores,
so wall times say nothing. These are three alternating runs.

| Output | CPU seconds of the command, the parent and the pipe's reader | Bytes |
|---|---|---|
| `out.sam` | 2.9, 3.3, 2.8 | 507,315,416 |
| `-`, into `samtools view -@8 -b` | 14.7, 15.0, 14.0 | 104,123,624 |
| `out.bam` | 1.8, 1.9, 1.8 | 104,160,025 (+0.035%) |
| `out.gz` | 1.9, 2.0, 1.9 | 103,968,676 (+0.027% against `bgzip`) |

Both files have the checksum of samtools' and bgzip's after decompression.
