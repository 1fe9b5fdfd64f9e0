# The baseline

Commit `ef6f9dc`, tagged `baseline`, is the first on which the main job ran on separate machines. Its
pool tests also pass: 64 clones on a local pool equal one minimap2 process on each fan-out.

## The main job

65 virtual machines with 2 AMD EPYC cores and 8 GiB each, Linux 7.3, etcd on three of the clones'
hosts. The network is a tunnel that uses the same cores: no multicast, MTU 60,000, a round trip of
3 ms. One run, on a pool that had never seen the index.

    generate_genome --megabases 663 | minimap2 -x sr -d genome.mmi -
    flockfork run -- align --reference genome.mmi --other-memory-mib 1000 \
        --simulate 200000000 --clones 64 --threads 2

| Figure | Value |
|---|---|
| Image, descriptor | 4.06 GB, 10 KB |
| Pause | 8.2 ms |
| `ff_fork` returns in the parent | 153 ms |
| All 64 clones have passed a barrier | 497 ms (target: 5 s) |
| Index delivered to clone 1 (3.03 GB) | 153 s, at a steady 20 MB/s |
| All 200,000,000 reads aligned | 271 s |
| Results | 64, each of exactly 3,125,000 reads, all in attempt 1, on 64 hosts |
| Mapped, and at their origin | 99.997%, 85.8% (45% of the genome is repeats) |
| Payload that the server sent | 2.68 GB to the group, 0.40 GB by unicast, 0.25 GB of repairs |

The totals and the digest of slice 1 equal those of `align --clones 0 --simulate 3125000` on a
different machine. The other slices were checked by their read counts only.

## The benchmark

`bench/fork_benchmark.py`, random scan, one run each.

| Scale | Pause | Start latency | Fork overhead | W | Copies |
|---|---|---|---|---|---|
| 64 clones on those machines, 256 MiB | 3.4 ms | see below | 8.8 s = 3.2 W | 2.7 s at 794 Mbit/s | 1.12 |
| 4 clones on a busy local pool, 128 MiB, multicast | 3.3 ms | 89 ms | 1.26 s = 1.17 W | 1.07 s at 1 Gbit/s | 1.04 |

## What the run showed

- **The start was never the problem; delivery was.** The clones were stalled for 99% of the first
  153 s, which is 5 W at the measured rate. During the 256 MiB scan the server's transport thread
  used a quarter of a core, so the limit was the protocol and not its CPU.
- **No standby was placed.** Admission asked each clone's host for room for a second full image, and
  8 GiB does not hold both.
- **The first fork of a pool is slower**: 565 ms to reserve 64 hosts, against 31 ms later. The parent's
  host was building the index at the time, and had no TLS connections yet.
- **The benchmark's clock synchronization was too coarse.** All 64 clones measured their offset at
  once and queued at the parent, which left an uncertainty of 270 ms on a start latency of 352 ms. The
  clones now take turns. On a local pool the offset is exactly zero, so the tagged benchmark is
  comparable there.
- A first attempt at the benchmark gave 12 W, because the parent's two cores were building the index.

## The same job in release 0.2.0

On machines of the same kind, the index arrives in 33 s instead of 153 s, and the job ends after 176 s
instead of 271 s. Release 0.1.0 took 52 and 250 s. These are single runs on different machines; the
alternating comparison is in `docs/performance.md`. An attempt to compare the start latency of two builds
alternately gave no figure: a fork of the 4 GB benchmark takes about 5 s with its verification, and the
runs were cut short.

## Release 0.3.0

The index arrives in 24 s, and the job ends after 137 s (one run). Alternately with the baseline, a scan of 512 MiB took
5.0, 5.4 and 6.2 s against 56.1, 13.5 and 23.7 s.

Two of three cold forks of minimap2's index were slower than the first (19.5 and 20.9 s against 15.5 s). Both began a few seconds
after the previous pool had been killed on the same machines, and beside a fault test on other machines; neither was
ruled out as the cause of the stalls. The next fork in each pool had one cold host and took 21.5 s, although 63 clones
needed at most 4.4 s. The rendezvous hash names the same hosts each time, but a slow start replaces one by a spare. Asking
hosts how much of a program they hold would prevent that, and is not built.
