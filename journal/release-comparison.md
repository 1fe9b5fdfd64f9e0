# Release 0.4.0 against its predecessors

## The three commits

`bench/compare_releases.py` on a quiet virtual machine with 32 AMD EPYC cores, three runs in turn. Each case has a new local pool,
and checks every page or output. The forks have links of 1 Gbit/s. "0.4.0" is `72b865d`.

| Case | Baseline, `ef6f9dc` | 0.3.0, `b292a66` | 0.4.0 |
|---|---|---|---|
| Cold overhead: 16 clones, 512 MiB, W = 4.3 s | 6.49, 5.26, 5.36 s | 4.54, 4.54, 4.54 s | 4.56, 4.56, 4.54 s |
| Warm overhead, same parent | 1.49, 1.00, 0.84 s | 1.37, 1.26, 0.85 s | 0.07, 0.11, 0.10 s |
| A new pool's first start of 64 clones, 64 MiB | 227, 217, 215 ms | 157, 119, 161 ms | **237, 195, 218 ms** |
| Median of that parent's next seven starts | 104, 108, 120 ms | 68, 71, 72 ms | **173, 143, 172 ms** |
| `flockfork map`: a million reads, 10 megabases, 8 clones, cold | | 4.44, 3.77, 4.57 s | 3.08, 2.85, 2.90 s |
| The same again | | 4.23, 3.77, 4.37 s | 3.14, 2.78, 2.86 s |
| Python's `map`: shuffled Zipf costs, 3 s for each of 8 clones | | 3.77, 3.77, 3.77 s | 3.60, 3.49, 3.48 s |
| Python's `map`: two million calls of `abs` | | 0.46, 0.39, 0.44 s | 0.43, 0.38, 0.45 s |

Starts on a local pool have become slower; [pool-scale.md](pool-scale.md#release-040) has what is known.

## Each change by itself

The entries state the machines and the runs. "Not isolated" means that other changes lie between the two measurements.

| Change | Effect | Entry |
|---|---|---|
| Host images | One clone, 2 GiB, no cap: cold 2.3 to 2.7 s instead of 1.6 to 2.2 s, a loss; new parent equal; over 99% on huge pages instead of 20 to 67% | [host-images](host-images.md) |
| Huge pages at a quarter of a block | New parent 1.8 to 2.1 s instead of 6.9 s | The same |
| Changed pages from page frames | 1.0 to 1.3 MB sent for 3 GB. The time, 0.07 to 0.53 s instead of 12.5 s, is not isolated from images | [image-delta](image-delta.md), [job-benchmark](job-benchmark.md) |
| Speculative offers | Simulated: 0.64 instead of 1.03 s with 4 clones, and no gain with 64 | [warm-distribution](warm-distribution.md) |
| Byte planes before zstd | 0.398 of the size instead of 0.425, at 614 instead of 385 MB/s | The same |
| Several helpers for a cold host | Not isolated | The same |
| A rate floor beside TCP | Simulated: 2.1 instead of 5.8 W beside 64 connections | [page-cross-traffic](page-cross-traffic.md) |
| `map` on tasks | Cold main job 101 to 129 s instead of 209 to 227 s; not isolated | [job-benchmark](job-benchmark.md) |
| The fix of the ordered window | 79 instead of 91 s, single runs; not isolated | The same |
| The shim's private heap | A new parent's small job: 3.1 instead of 19.6 s; not isolated | The same |
| Fewer wake-ups of the pipe's writer | 2.3 instead of 2.7 to 3.3 s for 4 GiB; about 2% of a job | The same |
| Resident parents | Save the index load, of up to 15 s | [resident-parents](resident-parents.md) |
| A second inflater for each file | 1.1 instead of 1.6 to 2.0 s | [map-task-input](map-task-input.md) |
| The parser's fast path | 0.04 to 0.10 instead of 0.13 to 0.16 s | The same |
| Plain TLS for tasks | 1.1 instead of 2.4 CPU seconds per GB with gRPC | [task-transport](task-transport.md) |
| Batched submissions and outputs | The two were measured together | The same |
| No repeats behind a full link | A gather of 15 instead of 20 to 29 s; the builds did not alternate | [task-scheduling](task-scheduling.md) |
| BAM from the clones | 1.8 instead of 14 to 15 s through `samtools view` | [map-output-formats](map-output-formats.md) |
| Output kept out of the page cache | 17 s, against 58 s with `sync_file_range` | [sorted-output](sorted-output.md) |
| Python's `map` on tasks | The table above; not isolated | [python-map-tasks](python-map-tasks.md) |
| The queue | No failure, instead of 13 to 20 of 50 jobs. Throughput, 49.5 instead of 21 to 33 million reads per core-hour, is not isolated | [fork-queue](fork-queue.md), [pool-throughput](pool-throughput.md) |
| Elastic forks | 90 to 94% of the hosts instead of 59 to 69%; growth and dismissal together | [elastic-forks](elastic-forks.md) |
| Waiting for warm hosts | Simulated: 92% instead of 86% with four jobs | [warm-placement](warm-placement.md) |
| A cgroup for each clone | 2.0 instead of over 100 times beside spinning processes; a process costs up to 1.9 ms more | [clone-cgroups](clone-cgroups.md) |
| No priority boosts | A loss: saturated local pools start up to 2.4 times slower | [start-priority](start-priority.md) |
| No OpenSSL overrides | A loss: a handshake takes twice the CPU time | [control-connections](control-connections.md) |
| A preallocated descriptor table | A daemon's first reservation ends after 19 to 21 instead of 32 to 48 ms; busy machine, not isolated | [pool-scale](pool-scale.md#release-040) |
| Unwatched image listings | 88 watch events per job instead of 880, in bursts on 60 and 100 hosts | The same |
