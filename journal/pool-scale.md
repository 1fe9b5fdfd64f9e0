# Running 1,000 daemons

Every fork below has 64 clones and a 32 MiB image. `docs/performance.md` has the current figures.

## The first run collapsed

At 3,000 forks per hour, on a machine that was also compiling, 34 of 40 forks failed. CPU starvation
made etcd calls time out; failover opened new TLS connections; 2,400 leases expired; and each expiry
caused a registration, a disk audit and an event for every watcher of the host list.

A profile of lone forks on 200 hosts showed 28 CPU-seconds per fork:

| Share | Where | Change |
|---|---|---|
| 51% | Collapsing delivered pages, nearly all in clearing new huge pages | Off in the scale cases: real hosts each do 1/64 of this on their own cores |
| 17% | Installing pages and filling the reuse cache | The cache is off in the scale cases, for the same reason |
| 10% | Transport | |
| 9% | gRPC threads, mostly allocating copies of the fork's state for each event on each host | Watch events are coalesced and carry no samples |
| 6% | etcd | Renewals use one stream to the leader; few hosts poll the janitor's key |

The profile also showed that every clone's host listed and watched all hosts in order to place a
result, and that Debian's Abseil has deadlock detection on. Both were removed. These changes landed
together, so their separate gains are not known.

## Disk or CPU?

After that, an idle machine still failed 14 of 60 forks through expired leases. The guess was that
1,000 hosts and etcd shared one disk, and a run on a tmpfs failed 0 of 40. That sample was too small:
500 forks on a tmpfs failed 12 times. The remaining cause is saturation. A fork takes about 20
CPU-seconds on that machine, so bursts of Poisson arrivals exceed it, and a 3 s lease does not survive
the burst. Admission cannot see this, because each of the 1,000 hosts believes it has all the cores.

## Separate machines

With 15 daemons on each of 67 two-core machines, the pool started in 11 s, but one 256-clone fork took
four minutes and forks that overlapped it timed out. The cause is unknown. One machine had another
kernel, and placement refused it with the right message.

The stall of 256-clone forks was in the transport's flow control (`page-flow-control.md`).

## Why saturation expired leases

etcd ran at nice -15, and so did each daemon's renewal thread, so saturation should not have mattered.
But the kernel's automatic grouping was on, and every process of the local pool leads its own session.
A nice value counts only within a session: etcd's leader had the weight of one of several hundred busy
hosts. Under systemd the same happens between units. etcd now raises the weight of its session, and its
unit sets `CPUWeight`. In the next run of 120 forks at 3,300 per hour no lease expired.

## Then the coordinator starved

That run still failed 4 forks, all by their 5 s timeout. The log's timeline showed restores of at most
0.9 s and reservations of up to 4.2 s. The coordinator has about 0.2 s of TLS handshakes to do, and got
one host's share of the machine while other forks delivered pages.

A start now raises the weight of the sessions that take part in it. 200 hosts on 16 cores, 8 forks of 48
clones arriving at 6,300 per hour, which is about twice what these cores sustain; one run each:

| Raised | Parent returns: median, worst (ms) | Start latency: median, worst (ms) |
|---|---|---|
| Nothing | 1,331, 2,772 | 1,420, 2,958 |
| The coordinator | 897, 1,282 | 1,035, 1,839 |
| And each clone's daemon, until the release | 560, 878 | 1,011, 1,790 |
| And the clone, all until 10 ms or more after the release (chosen) | 591, 861 | 737, 922 |

The third row moved the wait behind the commit: the first released clones began to scan, and the last
ones then could not return from `ff_fork`. This matters where sessions share CPUs: a local pool, several
daemons on a machine, or a parent's own threads. Where systemd's CPU controller is on, it has no effect.

Not built: one session for the whole local pool with nice values per thread. The transport's I/O threads
run at -10, so other forks' bulk data would have outranked a restore.

## What remains at 3,000 forks per hour

With these changes, 1 of 500 forks failed, with a p99 of 2.4 s. The guess was an inversion: reserved hosts
kept their raised weight while they waited for the last one, and ran other forks' delivery with it. They
now drop it until the restore. The next run had a p99 of 1.4 s under a milder burst, and again one failure,
so that guess was at best a part of the cause.

Both failures ended with 62 or 63 hosts reserved and only two or three calls pending, so no call had been
slow enough to attract spares. That fits a different cause:
concurrent forks
of one program rank the hosts alike, and a coordinator whose host declines asks the next in that order,
which the others have just taken too. It then walks through hundreds of hosts, one handshake at a time.
A random choice among equally loaded hosts after a decline removes most of that. With 200 hosts and three
bursts of 10 simultaneous 14-clone forks, one run each, declines fell from 3,229 to 585, and the slowest
parent of each burst returned after 748, 636 and 623 ms instead of 2,640, 1,393 and 1,151 ms.

## Coordinators in lockstep

That remedy draws from the whole pool, so one stale count would send the rest of a repeated fork to cold hosts.
What was built instead:

| Change | Why |
|---|---|
| A fork's first record names the hosts that it asks, and placement counts them | Before, a fork was invisible until its commit, which under load is most of a second. It adds no write; the record now follows the ranking instead of overlapping it |
| After two declines, the next host is drawn from the first 4 × declines hosts | Forks that still collide diverge, and stay near the top of the ranking. In the unit test's model, 10 forks of 64 clones on 1,000 hosts met 1,338 declines, against 2,880 in lockstep |
| The fourth host that is asked for one clone may not decline | Added after the run below. With more forks than the pool has room for, the counts are stale, and the last clone's search asked one seemingly idle host after another until the deadline |

Two more stalls were found on the way. Reserved hosts counted as calls in progress, so a shortage during the
restore was never retried. And a coordinator without spares waited for a silent host, up to gRPC's connection
timeout of 5 s, although others had become free; it now reads the host list again every 0.4 s. That fits the one
start of 5.3 s under faults on 70 machines, whose log was not kept.

## Priority, again

The TLS handshake of a reservation precedes the call that raises a host's weight. And the weight was dropped in
the participant's next step, up to 200 ms after the release, so a part of each delivery ran ahead of other
forks' starts. 450 hosts on 16 cores of a busy machine, 10 forks at 4,000 per hour, mean start latency in ms:

| Variant | First round | Second round, busier |
|---|---|---|
| Before | 692 | 1,125 |
| A daemon without a running clone keeps the raised weight | 547 | 1,069 |
| And the weight is dropped within 20 ms (chosen) | 576 | 882 |

The worst of the ten did not improve. `GOGC=400` for etcd, on the guess that its page faults came from the
scavenger, doubled its memory and left its CPU time within the noise (12.2 and 10.0 s against 12.5 and 10.8 s).

All of this except the bound on declines, together with the start tree, against release 0.2.0: 1,000 hosts on
32 idle cores, 70 forks at 7,370 per hour, which saturates them; three runs each, alternately.

| | Failed forks | Median start, ms | p90, ms | Worst, ms |
|---|---|---|---|---|
| 0.2.0 | 9, 8, 4 | 932, 1,096, 971 | 2,993, 3,725, 2,940 | The 5 s timeout |
| New | 1, 0, 0 | 573, 606, 688 | 1,349, 2,075, 2,412 | 2,330, 8,391, 3,832 |

## Why overlapping forks cost twice as much

Forks that arrived while others were resident had 1.8 times a lone fork's overhead. Four guesses: the heartbeats
of 960 resident clones; daemons that had never served a fork; the kernel's zone lock; and memory that the
hypervisor has yet to back. Lone forks reuse the pages that their predecessor freed, and overlapping ones cannot.

On a new virtual machine that keeps its memory, 1,000 hosts ran five lone forks of 64 MiB, and then 14 forks
2.2 s apart that all stayed resident. That was repeated six times, each with new daemons.

| Run | Lone: median overhead | Overlapping: median overhead | Machine's CPU time per 2.2 s |
|---|---|---|---|
| First: the memory is touched for the first time | 1.00 s | 1.99 s | 47 to 60 s |
| Second to sixth | 0.88 to 1.07 s | 0.87 to 0.92 s | 21 to 32 s |

So it is the hypervisor alone. The 900 resident clones cost 1.6 cores, which does not show in the overhead.
`pool_scale.sh touch` now touches the memory first. That helps only where the hypervisor does not take free
pages back. The zone lock does matter when clones exit together: four forks spent 11 s of CPU time on it.

## Spares made overload worse

Until half of the hosts had answered, every reservation counted as slow after 0.7 s, so a starved
coordinator began 64 more handshakes. Now calls count as slow only while no answer at all arrives. The
opposite error appeared on separate machines: with a median of 1.7 s, the limit of three medians lay
beyond the deadline, and one silent host failed the fork although 900 others were free. The limit is now
at most the median plus 0.5 s.

## CPU time of one fork

200 hosts on 16 cores, `perf record`, CPU seconds per fork including the idle pool during it:

| Threads | First profile | After the control-plane changes and the first of the data path |
|---|---|---|
| Transport I/O | 5.8 | 4.5 |
| Decompressing and installing pages | 4.8 | 3.9 |
| The clones: verifying twice, and freeing their pages at exit | 2.5 | 2.7 |
| gRPC, restore and other daemon threads | 4.3 | 2.6 |
| etcd | 2.4 | 1.0 |
| Total | 21.3 | 15.9 |

`failure-detection.md` has the control-plane changes. Between the reservation and the commit of a
190-clone fork, each clone costs 27 ms: 15 ms for its startup pages, and most of the rest for the restore.
15% of the total was the tracer reading `/proc/TID/status` every millisecond while the clone waited for
pages, which is fixed. That cost is per clone, so on shared CPUs the start latency is linear in the
clone count.

## Sixteen daemons on a machine

With 256 MiB images on machines of 8 GiB, 18 forks ran six machines out of memory: each of a machine's 16 daemons
admitted clones against 90% of the whole. That was a mistake in the setup, but it showed that admission ignored all
memory that the daemon had not allocated itself, a parent's included. It now also reads `MemAvailable`. That
still misses memory that another daemon has promised and its clone has not yet touched, so give each daemon its
share with `memory_limit_mib`.

## Memory growth

The guess was a leak of 0.5 MiB per 500 forks. With 20 hosts, so that each daemon took part in 50 times
as many forks, the median was 44.8, 44.4, 45.7 and 45.7 MiB after each 500. A leak would have grown
with the forks per daemon. What grows in a large pool is the share of daemons that have served a large
fork and keep allocator pages that small live objects pin: `malloc_stats` showed 5.6 MB in use within
18 MB resident. Trimming the tops of the secondary arenas from short-lived threads, which `malloc_trim`
skips, left those 18 MB as they were, and was dropped (`experiments/arena_trimming`).

With 1,000 hosts and 2,000 small forks, the median was 29, 35, 36 and 36 MiB after each 500, but the worst daemon had
41, 43, 46 and 50 MiB. Whether that is one daemon, such as the janitor, or the maximum of more samples was not recorded.

## Release 0.4.0

**Image listings were quadratic.** They were part of the host records, which every daemon watches for a minute after a fork. A burst of
100 jobs on 100 hosts caused 88,000 watch events. A rate limit would still send each host's first listing to every submitter. So each
listing has its own key, a fork reads those of its affinity key in the transaction that it makes anyway, and only the queue's evaluator
watches them. 300 jobs on 300 hosts then caused 21,000 events.

**A daemon's first fork stalled for 25 ms.** The guesses were Nagle's algorithm and the removed OpenSSL overrides; preloading those
changed nothing. A trace of context switches showed `expand_files` in `synchronize_rcu`: the capture's descriptors had passed 64.
The daemon now sizes its table while it has one thread.

**Wrong guess:** that the 40 transactions per fork beyond two for each clone were conflicts of member writes. A trace showed none.
Most are the disk audits of newly started daemons.

**Cold forks start more slowly than in 0.3.0.** `SEED=N FORK_COUNT=50 bench/pool_scale.sh rate` on 32 quiet cores, alternately. Reuse is off and no
fork waits, so neither the queue nor the listings take part. No fork failed.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Median start, ms | 138, 129, 116 | 242, 222, 209 |
| Worst start, ms | 964, 325, 644 | 1,536, 668, 935 |
| The daemons' CPU seconds | 653, 585, 559 | 839, 818, 835 |
| etcd: thousands of reads and transactions | 19.3, 18.7, 18.9 | 19.4, 19.0, 18.9 |
| etcd: MB in both directions | 44.9, 42.2, 42.0 | 49.5, 48.1, 47.8 |
| etcd: CPU seconds | 88, 86, 82 | 90, 92, 96 |

A profile puts most of the added CPU time into allocating and freeing the image file's small pages. With huge pages, one run had 592
instead of 782 CPU seconds, and a median of 186 instead of 232 ms, against 476 and 133 in 0.3.0. The removed priority boosts and OpenSSL
overrides also cost most where 64 hosts share the cores. The three shares were not separated.

**Bursts reach the limits of one machine.** With 1,000 Python jobs, 1,000 daemons exceeded `kernel.pid_max` of 32,768, also when only
250 took clones. Daemons that could not start a thread aborted. From one host, 753 jobs failed at that daemon's limit of 20,000
descriptors; the shipped unit allows 524,288. On 500 daemons, all finished in 60.5 s against a floor of 48 s.
On 1,000 daemons of which 100 took clones, all finished in 48.3 s against a floor of 40 s. A killed process left the queue
within 0.2 s, and a killed host's fork 3.1 s after the last of four `flockfork local fault` commands had returned.

**With reuse and huge pages, the defaults, the tail is shorter than in 0.3.0.** The case `indexes` with `FORK_COUNT=25` at `b2988cc`, alternately.
The three seeds gave 4,050, 2,090 and 2,850 forks per hour. No fork failed.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Median start, ms | 737, 209, 249 | 324, 213, 304 |
| Worst start, ms | 3,825, 676, 1,044 | 852, 580, 608 |
| The daemons' CPU seconds | 810, 380, 404 | 336, 356, 333 |
| etcd: thousands of reads and transactions | 14.0, 11.7, 11.7 | 9.2, 12.1, 11.7 |
| etcd: MB in both directions | 40.8, 23.8, 24.3 | 21.9, 25.9, 24.2 |
| etcd: CPU seconds | 53, 49, 48 | 43, 56, 50 |

**Repeated starts of 64 local clones take over twice as long as in 0.3.0.** The guess was that a warm group now gets only the changed
startup pages. But two runs had medians of 157 and 159 ms with that change, and 160 and 179 ms without it. The restore step takes 88 to
105 ms of that. In single runs on a busy machine it took 76 to 87 ms against 31 to 62 ms in 0.3.0, but with 2 clones only 9 to 11 against
7 to 9 ms. Their profile shows `madvise`, huge-page faults and page copies, which now precede the start on 64 hosts that share the cores.
