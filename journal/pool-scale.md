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

## What to try next

1. Find why 256-clone forks stall. `bench/pool_scale.sh sizes` also slowed down on one machine.
2. Let `ff_fork` wait for a new lease until its deadline when its own host's lease has lapsed.
3. Put reservation and restore ahead of bulk delivery on a busy host. A lone fork reserves in 80 ms,
   and one that overlaps another's delivery in 200 to 400 ms.
