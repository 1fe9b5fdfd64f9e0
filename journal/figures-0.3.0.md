# The figures of release 0.3.0

These measurements precede host images and tasks. They remain the only ones of the full loss and fan-out matrix, of 256 clones and of
a 40 GiB parent. [performance.md](../docs/performance.md) has the current figures, and [bench/README.md](../bench/README.md) the terms.

All hardware is AMD EPYC virtual machines with Linux 7.3. Separate machines have 2 cores and 8 GiB unless stated, no multicast, an MTU of
60,000 and a round trip of 2 to 3 ms. A local pool runs on one machine with 32 cores and 128 GiB, which is idle (quiet), or busy with
other work. A cell with several values lists separate runs; otherwise it is one run.

## Missed targets

| Target | Cause |
|---|---|
| Python within twice C's start latency | An interpreter needs scattered pages, and is sent ten times as many |
| Pause with 64 threads | Three serialized wake-ups for each thread |
| Local scan at half a raw sender's rate | All hosts share one machine's cores and its LRU lock |
| Local scan, loss and four forks at MTU 1500 | Headers, the start, and CPU time for each datagram; not isolated for four forks on the relay |
| Fault latency under prefetch | Collapses block faults, and on the relay a fault passes three full links |
| 10 Gbit/s to one clone, in most runs | The server's one I/O thread, and the first 0.5 s |
| Overhead of overlapping forks with 1,000 local daemons | Probably the first touch of memory that the hypervisor has taken back |
| Tail latency and overhead with 1,024 daemons on 64 machines | Sixteen daemons share two cores and one link |
| 5 s for one start and one restart under random faults, and for restarts after 112 hosts were cut off | A second fault during the operation (inferred from timing); late leases, and coordinators that compete for the last idle hosts |

## Start latency

    bench/fork_benchmark.py --existing-pool --link-mbit 1000 --clones 64 --workload none \
        --index-mib 2861 --other-mib 1000 --forks 100

| 100 forks of one 4 GB parent, 64 clones on 2-core machines, relay | Median | p99 | Worst | First fork |
|---|---|---|---|---|
| Measured; clock error about 2 ms | 81 ms | 206 ms | 217 ms | 167 ms |
| Target | 150 ms | 300 ms | | |

SnowFlock reports 600 to 800 ms. The first fork opens the connections and finds empty caches. In the median
fork, reservation and capture end after 23 ms, the last clone has reported after 59 ms, and the commit ends
after 69 ms. The pause, one restore, two etcd writes and about eight round trips set a floor of about
60 ms; the fastest fork took 61 ms. The rest is the wait for the slowest machine: in traces, a restore took
5 ms on most and 30 to 90 ms on those that lost CPU time to their hypervisor.

| 64 MiB parent; 65 such machines with four daemons each; six forks per run, alternately | Medians of three runs | Worst |
|---|---|---|
| 64 clones | 75, 81, 87 ms | 170 ms, the first |
| 256 clones | 141, 134, 139 ms | 406 ms, the first |

That is 1.6 to 1.9 times, against a target of 2; the first forks, on new connections, differ by 2.4 times. On one
machine the latency is linear in the clone count, because all hosts' restores share its cores.

    bench/interface_latency.py --forks 5

| Until the call has returned in 16 local clones on 16 cores: median (worst), ms | C | Python | `flockfork map` |
|---|---|---|---|
| 10 MB parent | 40 (107) | 108 (116) | 74 (75) |
| 4 GB parent | 47 (50) | 115 (230) | 82 (91) |

Python takes 2.5 to 2.7 times as long as C, so the target of twice is **missed**. A Python clone needs about
290 scattered pages, which cannot be predicted without running it. As faults they add 87 ms, and the 3,100 pages
that are sent instead add 65 ms. `map` waits for about 50 pages, half of them for the lazy binding of libstdc++.

    bench/interface_latency.py --clones 8 --size-mib 64 --forks 11 --containers

| Median in a [container](containers.md) over that outside; three runs on 32 overloaded cores | C | Python | `flockfork map` |
|---|---|---|---|
| Private `/tmp` | 1.09, 1.05, 0.81 | 0.95, 0.95, 1.16 | 0.94, 1.07, 1.01 |
| bubblewrap | 1.03, 1.10, 1.03 | 1.16, 1.25, 0.85 | 1.05, 0.94, 0.84 |
| Apptainer | 1.02, 1.22, 0.93 | 0.97, 0.76, 0.97 | 1.07, 0.90, 1.08 |

The target is 1.2. The middle run of each case meets it, and two of the 27 single runs do not.

## Pause and restore

    build/bench/capture_benchmark build/bench/capture_guest MIB huge|small THREADS [SHARED_MIB]

A 4 GiB parent on huge pages, on the quiet machine. Each figure is the median of three runs' medians of nine
forks, in ms, with the worst of the 27 in parentheses. The target for the pause is a bare `fork(2)` plus 3 ms.

| Threads | Cores | Bare `fork(2)` | Pause | Call to descriptor | Restore | Descriptor |
|---|---|---|---|---|---|---|
| 1 | 32 | 3.5 (6.6) | 4.3 (18.6) | 7.7 (22.8) | 2.3 (6.2) | 3.8 KB |
| 8 | 32 | 3.3 (20.2) | 5.0 (16.9) | 9.8 (24.5) | 3.5 (5.3) | 9.8 KB |
| 64 | 32 | 4.0 (12.7) | 8.0 (19.5), **missed** | 13.7 (31.6) | 9.0 (10.2) | 60 KB |
| 64 | 2 | 3.5 (4.4) | 9.0 (13.1), **missed** | 14.3 (21.3) | 7.7 (8.6) | 60 KB |

Each thread is woken three times: to stop, to report state that only it can read, and to resume. A wake-up is a
15 us interrupt through the hypervisor, sent under a lock that all threads share, so the floor for 64 threads is
2.8 ms plus the 0.8 ms of a single thread. Without the reports the excess is still 3.1 to 3.7 ms.

The restore column has no network and no pager. A daemon takes 5.1 ms for a lone clone, and 4.4 to 5.0 ms of CPU
time per clone, teardown included, when 32 clones share 16 cores (busy machine).

On release 0.2.0, a 40 GiB parent paused for 42 ms against a bare `fork(2)` of 33 ms (busy). Writable shared memory is
copied during the pause, which adds 71 ms per GiB (worst 87 ms); untouched parts of it cost nothing.

    bench/huge_page_share.py --runs 30 -- minimap2 -x sr genome.mmi -

In 30 of 30 runs on a busy machine, `flockfork run` had 98.5 to 98.7% of minimap2's memory, a 3 GB index,
on huge pages.

## Parent size

    bench/memory_scaling.py 4096 40960 -- --set cache.enabled=false --set standby=false

One clone reads every page in random order over an uncapped link. One run each of release 0.2.0, on the quiet machine.

| Parent | Fork overhead | Start latency | Pause | Peak growth of the daemons: parent's, clone's | Limit |
|---|---|---|---|---|---|
| 4 GiB | 14.1 s | 42 ms | 5.7 ms | 72, 70 MiB | 125 MiB |
| 40 GiB | 127 s | 343 ms | 273 ms | 402, 371 MiB | 678 MiB |

Delivery and the daemons' memory grow linearly, the latter by 0.9% of the image. That machine was newly
started, and its first write to a page is slow: where memory had been used before, 4 GiB took 3.6 s with
the cache. The pause of 273 ms is an outlier that the pause benchmark does not reproduce. Its likely cause is the first write to the snapshot's 80 MiB of page tables.

## Page distribution on a local pool

    bench/run_matrix.py --cases timed,counted --clones 16 64 --transport multicast relay --mtu 1500 9000
    experiments/raw_multicast/run_local.sh RECEIVERS MTU [--loss-percent 1]

Each run has a new pool. A cell is **multicast / relay**, one run each unless it lists several; misses are bold.
Times of 16 clones are from 16 cores of a busy machine, and those of 64 clones from an idle 32-core machine.
The memory had been touched before.

The targets assume a cap of half a raw sender's rate. On 16 cores that sender reaches 4.8 to 5.1 Gbit/s to 16 receivers and
2.6 to 2.9 to 64; with 1% loss at MTU 1500, 1.57 and 0.40. **At such caps the scan misses 1.15 W**, because all hosts share the cores:

| Random scan, in W | MTU 9000 | MTU 1500 | CPU time available for each received GB |
|---|---|---|---|
| 16 clones, 1 GiB, 2.5 Gbit/s | **1.51 / 1.43** | **1.25** / not run | 3.2 s |
| 64 clones, 512 MiB, 1.4 Gbit/s | **1.49 / 1.60** | **1.38, 1.43 / 1.78, 1.78** | 2.9 s |

The first cell of 64 clones takes 1.43 and 1.47 W without huge pages. The first cell of 16 clones takes **1.28 to 1.33 W** on
an idle 32-core machine. [The CPU roofline](#cpu-roofline-of-a-local-pool) explains both.

The other cases use **lower caps**, at which the link decides: 16 clones read 512 MiB at 1 Gbit/s (W = 4.3 s), and 64 clones
192 MiB at 400 Mbit/s (W = 4.0 s).

| Case | 16, MTU 9000 | 16, MTU 1500 | 64, MTU 9000 | 64, MTU 1500 | Target |
|---|---|---|---|---|---|
| Random scan, in W | 1.09 / 1.09 | 1.146, **1.16 / 1.16, 1.18** | 1.12 / **1.153** | **1.19 / 1.22** | 1.15 |
| Copies; the standby's share is under 0.001 | 1.02 / 1.02 | 1.02 / 1.02 | 1.03 / 1.03 | 1.03 / 1.03 | 1.05 |
| 1% loss, in W | 1.10 / 1.19 | **1.51 / 1.61**; at 800 Mbit/s 1.18 / 1.21 | 1.18 / 1.22 | **1.30, 1.52 / 1.32, 1.36** | 1.25 |
| 1% loss, copies | 1.02 / 1.03 | 1.02 / 1.03 | 1.03 / 1.04 | 1.03 / 1.04 | 1.15 |
| 1% loss: time share of the last 10% | 10% / 12% | 14% / 10% | 11% / 10% | 10% / 11% | 15% |
| 5% loss: the same¹ | 10% / 10% | 12% / 10% | 11% / 12% | 11% / **16%** | 15% |
| Duplicates at 1% and 5% loss, worst host | 0.1% / 0.1% | 0.6% / 0.6% | 1.3% / 1.8% | 1.3% / 3.7% | 5% |
| 5% loss, in W¹ | 1.26 / 1.28 | 2.18 / 1.69 | 1.36 / 1.54 | 1.86 / 2.16 | |
| One host at a tenth of the rate: the others' loss² | 2% / 8% | 2% / 6% | 1% / none, **13%** | None / none | 10% |
| That host in its own W | 1.03 / 1.04 | 1.10 / 1.09 | 1.05 / 1.05 | 1.11 / 1.11 | 1.25 |
| Copies in those runs | 1.02 / 1.02 | 1.02 / 1.02 | 1.03 / 1.03 | 1.03 / 1.03 | 1.15 |
| One host stopped for 10 s: the others' loss, s² | 0.2 / 0.2 | 0.03 / 0.04 | 0.06 / 0.03 | None / 0.03 | 1 |
| Multicast dropped in mid-fork: loss, s² | 0.3 | 0.3 | 0.4, 0.4 | 0.4, 0.7 | 1 |
| Fault under prefetch: p99 above the idle median, ms | **5.9, 12** / 4.0, **6.4** | **6.2, 8.3** / 3.7, **8.2** | 4.96 / **8.5** | **5.2 / 8.5** | 5 |
| The same without huge pages | 4.1 / 3.2 | 4.0 / **5.7** | | | |
| Four forks: smallest share of the link³ | 23% / 22% | 22% / **19%**, 21% | 23% / 22% | 21% / 20% | 20% |
| Four forks together³ | 92% / 87% | 87% / **75%**, 85% | 90% / 87% | 85%, 86% / **82%, 83%** | 85% |
| Implosion, copies | 1.02 / 1.02 | 1.02 / 1.02 | 1.03 / 1.04 | 1.03 / 1.02 | 1.05 |
| Pages of clone 1's 1,000 that a sibling lacks | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 |
| Sparse access: the median host's share | 0.7% / 0.7% | 0.8% / 0.8% | 1.8% / 2.1% | 2.4% / 2.0% | 5% |
| Half scan: share of the other half | 1.6% / 1.6% | 1.6% / 1.6% | 2.1% / 2.1% | 2.1% / 2.1% | 5% |
| 1 GiB of scratch: MiB that a host receives in all | 3.4 / 2.4 | 2.6 / 3.8 | 3.4 / 3.9 | 3.5 / 3.8 | None of it |

¹ 64 clones read 96 MiB at 200 Mbit/s on the busy machine. ² Against an undisturbed run, whose noise is about 0.05 W; for 64 clones that
run had another idle machine. ³ With 16 clones, each fork has 256 MiB.

**Roofline.** From 10% to 90% the stream takes the time that its headers and digests allow: 1.02 of the pages' at MTU 9000, and 1.077 at
MTU 1500. The program and its libraries add 0.008 W with 16 clones and 0.02 W with 64. The clones' start and the rate's growth take
0.2 to 0.4 s, and on the relay the last of 64 members gets each frame 80 ms after the first.

| Miss | Cause |
|---|---|
| Scan at MTU 1500, and on the relay with 64 clones | Those fixed costs, at a W of only 4 s |
| Loss at MTU 1500 | A lossy local link handles each datagram separately on the shared cores; a raw sender loses 67 to 84% of its rate to that. At half of its rate, 16 clones meet the target. 64 do not (1.43 / 1.47 W at 200 Mbit/s on the busy machine, where the scan without loss takes 1.24 / 1.38 W) |
| Fault latency | A fault waits while its clone's pages are collapsed. On the relay it also passes three full links, each with a frame or two of 1.3 ms at 400 Mbit/s: 7.6 ms in the simulator. Smaller frames gained 0.5 ms there and nothing on a pool |
| Four forks on the relay at MTU 1500 | Headers leave 93% of the link. The rest is probably CPU time, since each stream's frames must be small enough to relay at its share of the rate; that was not isolated |
| One run with a slow host | Not repeated in the other run; the hypervisor delayed that batch's cores six times as much |

| Busy machine, MTU 9000, in W | 4 clones | 16 clones | 64 clones |
|---|---|---|---|
| Flockfork on multicast, encrypted, from the call | 1.03 to 1.05 | 1.08 to 1.09 | 1.19 to 1.28 |
| Pipelined TCP chain | 1.01 | 1.01 | 1.08 |
| udpcast, data phase only | 1.02 | 1.66 | 1.13 |
| uftp, data phase only | 1.06 | 1.73 | 1.88 |
| Parallel TCP; Flockfork without multicast or relay (64 MiB) | | 16.1; 17.3 | |
| Flockfork without prefetch | | 4.3 | |

On uniform local links the chain is faster than Flockfork, and so is udpcast in two of three sizes. Neither time
includes starting a process. The plots are from the same machine.

![Fork overhead against clone count](plots/overhead.svg)

![Delivered pages over time](plots/delivery.svg)

## CPU roofline of a local pool

    bench/paging_costs.py --clones 16 --link-mbit 2500 --index-mib 1024

| For each receiver; profile of 8 clones at 2.5 Gbit/s | CPU s/GB |
|---|---|
| The I/O thread: receiving, decrypting, wake-ups and the bridge's interrupts | 1.0 |
| `UFFDIO_COPY` and its workers | 1.3 |
| `MADV_COLLAPSE` and sharing with the cache | 2.0 |
| The clone's scan | 0.6 |
| Available on 32 cores: 16 clones at 2.5 Gbit/s; 64 at 1.4 Gbit/s | 6.4; 2.9 |

64 clones at 1.4 Gbit/s therefore exceed the machine even without huge pages, and 16 clones nearly fill it. A collapse
takes the kernel's LRU lock once for each small page, and all local hosts share that lock: installing and collapsing
cost 0.9 s per GB in one process, and 3.8 s in 16 at once (`experiments/page_landing`). The clone's faults wait
meanwhile. `UFFDIO_MOVE` costs 0.2 s per GB, but gives no huge page once a block has had a fault, as nearly all
have ([journal](huge-pages.md)).

## One clone on an uncapped link

    bench/run_matrix.py --cases uncapped

3 GiB, incompressible, encrypted, MTU 9000, defaults: the host is also the standby and keeps the image in its
cache. The rate counts from the call until the last page is in the clone's memory. The target is 10 Gbit/s.

| Local pool | Installed, Gbit/s | From 10% to 90% | Server, CPU s/GB | Receiver, CPU s/GB |
|---|---|---|---|---|
| 16 cores of a busy machine with AVX-512 | **8.9, 9.5,** 11.2 | 10.1 to 13.1 | 1.4 to 1.6 | 2.7 to 6.6 |
| Idle, 32 cores | **8.3, 9.2, 9.8** | | 2.0 to 2.2 | 2.0 to 2.2 |
| Idle, 32 cores without AVX-512, under `perf` | **7.4, 8.2, 8.3** | 8.2 to 10.5 | 2.1 to 2.5 | 2.0 to 2.5 |

The target is **missed** in most runs. One thread seals and sends the stream: 0.65 to 0.7 s per GB with AVX-512, half
of it in the kernel's UDP path, and 0.75 to 0.95 s without. That allows about 12 and 9.5 Gbit/s. The first tenth of
the index takes 0.5 s, half of it in single faults before prefetch begins, so the rest would need 11.2 Gbit/s.
The receiver's time varies with the first touch of memory that the hypervisor has yet to back. On an idle
machine's first run, which is not listed, that made it up to 9 s per GB and halved the rate.

## MTU 1500 on separate machines

| 15 two-core machines, 14 clones, 512 MiB, relay; release 0.2.0 | Overhead, s | Copies |
|---|---|---|
| Datagrams of 60,000 bytes | 4.1, 4.5, 6.6 | 1.01 to 1.04 |
| `transport.mtu=1500` | 7.3, 7.4, 7.6 | 1.02 |
| The same with 1% loss | 7.8, 9.3, 9.4 | 1.03 to 1.04 |

All-to-all TCP in 60,000-byte packets takes 3.3 s there. These machines' tunnel runs on their own two cores, and
handles 40 times as many packets at MTU 1500.

## Results

    bench/result_benchmark.py --size-mib 512 --link-mbit 1000 --data random

Release 0.2.0, busy; two clones each commit 512 MiB to two replicas. Median and worst of three runs, in seconds. Limits
are for the uncompressed bytes.

| Link, data | Commit | Limit | Download | Limit |
|---|---|---|---|---|
| 1 Gbit/s, random | 5.22, 6.34 | 4.29 | 8.84, 8.95 | 8.59 |
| 1 Gbit/s, random bases | 2.39, 2.47 | 4.29 | 2.98, 2.99 | 8.59 |
| No cap, random | 2.73, 3.72 | About 1.2, the disk | 2.28, 2.29 | |

## Recovery

The commands are in [guarantees](../docs/guarantees.md).

| Promise check on a local pool of 9 hosts, four pools at once, 5 minutes | Forks | Faults | Restarts | Takeovers | Violations |
|---|---|---|---|---|---|
| Multicast, images up to 32 MiB | 1,148 | 331 | 330 | 158 | 0 |
| Multicast, up to 160 MiB | 239 | 159 | 80 | 33 | 0 |
| Relay, up to 32 MiB | 543 | 102 | 139 | 33 | 0; one false report |
| Relay, up to 160 MiB | 196 | 133 | 86 | 29 | 0 |

The false report is a paused parent that got SIGHUP, as any stopped process does, when the shell that had started the
checker exited. It ended that run before the `rapid` profile.

| On 69 machines of 2 cores, relay, one run each | Measured | Target |
|---|---|---|
| Random jobs from 10 hosts with power loss, pauses, two-way and one-way partitions, lost, repeated and reordered packets, wiped disks, a lost quorum, and then the power of all machines | No violation in 1,127 forks and 76 `map` jobs, at a clock error of 8 ms. All 10,712 results are intact | None |
| Start latency in that run | 0.18 s in the median. One took 6.2 s, **missed**: it began 0.2 s before a host was paused for 6 s. The next worst took 4.5 s. 37 further calls failed for lack of time or room | 5 s |
| Restarts in that run, 32 | 31 within 4.7 s of the fault. One took 6.1 s, **missed**: an etcd member lost power meanwhile | 5 s |
| One fork of 50 clones: a host loses power (2 restarts), or a partition cuts off 3 or 12 machines (12 restarts) | Executing elsewhere 2.6 to 3.6 s after the host's last answered probe | 5 s |
| The memory server of a 3 GiB image loses power after the standby is complete, which took 32 s | All 64 clones finish correctly; the longest wait for a page is 1.06 s | 3 s |

On separate machines the check applies the rules about answers, not those about errors and delays.

    PYTHONPATH=tests bench/restart_latency.py --trials 5

| Local pool of 12 hosts, busy machine: stopped with a clone's host | Seconds until the clone is restored | Start of a fork requested at that moment, seconds |
|---|---|---|
| Nothing | 2.2 to 3.3 | 0.1 |
| The standby | 2.6 to 3.3 | 0.2 to 0.4 |
| etcd's leader | 3.3 to 3.8 | 1.1 to 2.9 |
| The coordinator | 2.2 to 2.7 | 0.2 to 0.3 |
| The coordinator, 2 s later | 3.9 to 4.2 | |
| The coordinator, etcd's leader and two idle hosts | 4.1 to 4.7 | 2.3 to 2.7 |

The target is 5 s. The floor is the lease, which expires 2 to 3.5 s after its host has stopped. A coordinator that
is lost later adds up to 2 s from its own loss.

When 112 of 1,024 daemons on 64 machines were cut off together, 113 clones were restored after 2.8 to 6.1 s, with a
median of 5.0 s: **missed**. The last leases expired after 4.3 s, and 16 coordinators then competed for the same
few idle hosts of a full pool.

In 1,000 kills of release 0.2.0's `flockforkd` while a clone or its child was blocked on a page, no reader got past its read
(`FLOCKFORK_KILL_COUNT=500 python3 -m pytest tests/pool/test_daemon_death.py`).

## A pool of 1,000 hosts

    bench/pool_scale.sh idle lone rate
    SEED=2 IMAGE_MIB=64 FORK_COUNT=26 bench/pool_scale.sh touch lone overlap
    SEED=2 FORK_COUNT=18 bench/pool_scale.sh faults
    IMAGE_MIB=8 SPEEDUP=4 bench/pool_scale.sh endurance

1,000 daemons on one idle 32-core machine, with files on a tmpfs; one run each. The fault and endurance runs had 14
cores of a busy machine. Each fork has 64 clones that verify a new image, of 32 MiB unless stated, and a parent on a
random host. Reuse and huge pages are off. Times are start latencies.

| Case | Measured | Target |
|---|---|---|
| Cold start | 9 to 10 s | 60 s |
| Idle daemon | 28 MiB and 0.09% of a core; worst 31 MiB and 0.44%. etcd's leader uses 38% of a core | 50 MiB, 0.5% |
| Lone fork, 10 times | Median 135 ms, worst 245 ms | |
| 500 forks offered at 3,000 per hour, of which 2,786 arrived | No failure; median 207 ms, p90 388 ms, p99 638 ms, worst 2.8 s | No failure, p99 1 s |
| 26 forks of 64 MiB offered at 300 per hour, of which 264 arrived; up to 18 at once | No failure; median 157 ms, worst 489 ms. Median overhead 1.59 s, against 0.61 s alone | p99 500 ms: met. 1.25 times: **missed**, 2.6 |
| 14 forks of 64 MiB, 2.2 s apart, that all stay resident; three runs of a development build, on a machine whose hypervisor keeps its memory backed | Worst 233 ms; median overhead 0.9 s, against 0.9 to 1.1 s alone |  |
| 18 forks, up to 18 at once, while a host dies every 10 s, etcd's leader dies and 100 hosts are cut off for 20 s | No failure, 70 restarts, worst 1.8 s. The promise checker ran 178 more forks: no violation, worst 2.8 s | 5 s, no violation |

**Roofline.** All hosts share 32 cores. A fork takes about 15 s of CPU time (17 s with the idle pool), most of it for page delivery, so 3,000 per
hour use over 40% of the machine and the tail is set by bursts. The one start of 2.8 s was a clone that returned 2 s
after its parent, for a reason that the logs do not show.

On a virtual machine, overlapping forks have twice a lone fork's overhead while they touch memory that the hypervisor
has yet to back: 2.0 s in a machine's first run, and 0.9 s in its next five. The case `touch` removes that if the
hypervisor does not take free pages back. The machine of the run at 300 per hour does, which is the probable cause of its miss.

| After each 500 of 2,000 skewed forks (median 2 clones, from 8 MiB); no failure | 500 | 1,000 | 1,500 | 2,000 |
|---|---|---|---|---|
| Resident MiB: median, worst | 29, 41 | 35, 43 | 36, 46 | 36, 50 |
| Descriptors: median, worst | 16, 16 | 16, 16 | 16, 16 | 16, 16 |
| Threads: median, worst | 15, 20 | 17, 21 | 17, 25 | 17, 26 |
| etcd's database, MiB; it retains 1,000 forks | 5.6 | 8.2 | 12.6 | 12.8 |

The medians level off. The worst daemon's memory was still rising at the end.

The same load from `bench/load_generator.py --shard` on 1,024 daemons spread over 64 machines with 2 cores and 8 GiB,
with etcd on three more; relay; one run each. Two further machines that lost half their CPU time to other tenants were
left out.

| Case | Measured | Target |
|---|---|---|
| Cold start | Every machine is ready within 6 s | 60 s |
| 150 forks of 32 MiB at 2,921 per hour | No failure; median 290 ms, p90 839 ms, p99 2.1 s, worst 2.5 s | p99 1 s: **missed** |
| 9 forks of 128 MiB at 328 per hour, 14 to 22 at once | No failure; median 232 ms, worst 892 ms; median overhead 5.1 s, against 3.8 s alone | 500 ms, 1.25 times: **missed**, 1.35 |
| 12 more, while a daemon is killed every 10 s, etcd's leader is killed and 112 daemons are cut off for 20 s | No failure, 127 restarts, worst 1.4 s. The promise checker ran 165 more forks: no violation, worst 2.2 s | 5 s, no violation |

Sixteen daemons share each machine's two cores and link, and placement does not know that. So one fork puts several
clones on some machines, and its start waits there behind other forks' pages, which separate hosts would not.
