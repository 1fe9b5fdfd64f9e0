# Flow control

## Problem

The rate has to fill the link, keep the queue under 5 ms for faults, ignore 5% random loss, divide a
link evenly between forks, and not follow a receiver at a tenth of the rate. Loss cannot be the signal,
so it is one-way queueing delay from kernel receive timestamps. A relay adds its own residence time to
the send time, so that its pacing does not look like a queue.

Figures are overhead in W for a random scan. "Simulator" is 16 clones, 256 MiB, 1 Gbit/s unless stated.

## What was tried

| Step | Symptom | Cause | Result |
|---|---|---|---|
| Proportional-derivative control, start at 1.6× per interval | Simulated relay: 1.94 | The start overshot to twice the link rate and lost whole blocks | Start at 1.4×, and cut to the received rate: 1.06 |
| Repairs counted as loss, over 20% as congestion | Relay at 1% loss: 5.6. Never finished after multicast stopped | Premature repair requests were counted, and an outage looked like congestion | Compare received with sent bytes instead: 1.17 |
| The highest delay of any member | Relay, 64 clones: 87% of the link | One of 64 always has a passing queue | A member must keep its queue for three intervals: 1.07 |
| The same controller on a loaded machine | The rate swung between 70 and 230 MB/s on a 125 MB/s link | Each stall of the sender was followed by a cut that it had to climb back from | Estimate capacity, and lower it only behind a standing queue |
| Delay alone for fairness | One of four forks took half of the link | A later stream takes the standing queue for path delay; its error was 12 ms | Hosts report competing rates, and all streams drain once when one joins: the four finish within 1% of each other if they start together |
| A floor at 70% of the majority's rate | A slow receiver sometimes slowed everyone 10× | Repairs for it filled the server's uplink, so the majority looked congested too | Leave such a member out of the estimate, send it no repairs, and give blocks half of the turns: the others lose 1 to 2% on multicast |
| A receiver at 20 Mbit/s | 24 to 32 copies sent, never finished | Siblings answered repair requests unpaced, and intervals with only repairs had no delay samples | A budget for sibling requests, and timestamps on unicast repairs: 1.03 copies |
| A start of 1.4× every 8 ms | A fault during the start waited 8 ms at the 99th percentile, and 17 to 22 ms in real forks | The overshoot's queue | 1.15× where intervals are short: 4.5 ms, at a cost of 0.6% of W |

## Separate machines

65 machines with 2 cores, tunnels, a 3 ms round trip and an all-to-all rate of about 780 Mbit/s. One run
each, random scan, 64 clones.

| Version | Image | Overhead | What limited it |
|---|---|---|---|
| First | 256 MiB | 3.2 | Not analysed. minimap2's index arrived at 20 MB/s |
| Capacity estimate | 256 MiB | 3.7 | The tunnels' jitter of 0.5 to 1 ms was half of the delay target, so the rate never probed. One removed receiver then took as long again to catch up |
| Target of 5 ms | 1 GiB | 1.97 | Receivers' CPU. Eight were removed as slow and finished last |
| Target plus the round trip, busy members relay less and stay, 28 MiB window | 1 GiB | 1.38 | Receivers' CPU |
| The same | 3 GB | 3.09 | One removed host, which stayed with its helper (`page-fan-out.md`) |
| Early rejoin | 3 GB | 1.21 to 1.57 | Receivers' CPU. The time was 36 to 46 s, and W itself varied from 25 to 30 s |

**Wrong guess:** that removing a slow receiver always helps. It helps the others, but the fork ends with
its slowest clone, and a host that is short of CPU is no faster outside the group.

## The sender's own queue

Feedback shows a queue one or two intervals late, so the start had been slowed to 1.15× per interval and
still built a queue of 9 ms. Where the server's uplink is the bottleneck, `SIOCOUTQ` shows that queue at
once. Simulator, 16 clones, 128 MiB, multicast and relay:

| Step | Overhead in W | Fault p99, ms |
|---|---|---|
| Before | 1.079, 1.116 | 8.5, 7.5 |
| Halve the rate while the local queue is long; start at 1.4× | 1.054, 1.083 | 2.0, 5.1 |
| Grow and shrink at each block instead of each interval | 1.055, 1.075 | 3.5, 5.0 |
| Double in every interval (rejected) | 1.051, 1.068. Four forks took 5.7 W instead of 4.2, and a server with a faster link 1.59 instead of 1.07 | |
| Start at 50 MB/s (rejected) | 1.041, 1.057. Four forks took 7.9 W | |

The last row showed another fault. Congestion made most relays lose blocks, they were all suspended, and
the few others could not forward the stream. Suspensions now apply only to a minority.

With real daemons the network's share of a fault fell from 17 to 22 ms to 4.3 ms. Stalls of 35 to 80 ms
remained, and went away with the cache off: they were in the pager, not in the transport.

**Wrong guess:** that any long local queue means a full link. A thread that wakes late sends a burst, and
with wake-ups 2 ms late the stream never left 25 MB/s (7.1 W). The queue must now be there before two
successive bursts, and the pacer's credit is 512 KiB: 1.5 W.

## Overshoot on separate machines

16 clones on machines with 2 cores, 1 GiB, all-to-all rate 1.1 to 1.3 Gbit/s. Overheads are in seconds, and
leave out each pool's first fork, which pays for the first touch of its memory.

**Wrong guess:** that the delay target was too short for the tunnels' jitter. On links capped at 1 Gbit/s
the stream did sit at 100 of 124 MB/s with a target of 3.5 ms, and reached 124 with 17 ms. But whole forks
were no faster with any larger target, and a second, shorter target for times with sparse faults only made
the rate jump.

The trace showed the rate at 434 MB/s while 190 arrived. The delay is the *lowest* over all relays, so it
stays small until every relay has a queue. Blocks were then lost, and their repair waited for the reordering
allowance, which the late blocks had raised to 1 s. Meanwhile the window was closed, and members were removed
for closing it.

| Version | Overhead | Copies |
|---|---|---|
| Target of 1 round trip | 9.6, 11.9 | 1.01, 1.02 |
| Target of 4 to 16 round trips | 11.3 to 14.7 in six runs | 1.02 to 1.04 |
| Flight window, probing up to 1.15× what arrives, lost after 8 MiB | 8.4, 10.1 | 1.08, 1.11 |
| **The same, lost after 16 MiB** | 7.9, 8.6 | 1.04, 1.05 |
| That with a target of 1 round trip instead of 3 | 9.5, 9.0 | 1.06, 1.03 |
| That with 5 ms instead of 20 ms in the flight window | 9.7, 9.7 | 1.04, 1.03 |
| That with windows of 64 and 80 MiB instead of 37 and 49 | 8.8, 8.8 | 1.09, 1.07 |

The three changes of the third row were made together. A window over the slower quintile instead of the median
(9.5 s) and 60 ms instead of 20 ms (8.9 s, 1.15 copies) were each run once on that row.

With 64 clones and 3 GB, windows of 28 and 40, 42 and 54, or 114 and 124 MiB gave 26 to 28 s in forks without
a removal, one or two runs each, so the gain of growing them with the image is within the noise.

**Not solved.** With 40% of its CPU stolen by the hypervisor, a server saw delays of 2 to 15 ms that did not
depend on its rate, and stayed at 15 to 25 MB/s. The controller has no test for that. On a relay with 64 members,
faults wait up to 13 ms in the simulator after the start has overshot; a slower forwarding rate during the start
changed nothing.

**The roofline there is CPU, not the link.** Per GB, a receiver spends about 8 core-seconds in the
tunnel, 4 to 7 on the first touch of fresh virtual-machine memory (0.25 GB/s, with or without huge pages),
and 2.5 in the transport, mostly in the kernel's UDP path. The all-to-all probe that defines W pays only the
first. Two cores therefore allow 115 to 140 MB/s on a typical host, and the slowest hosts lose 10 to 20% to
steal time.

## A queue that was not on the path

With 64 clones on multicast, one link at a tenth of the rate once slowed all of them 9.1 times. The run could not
be repeated, and the simulator never showed it.

**Wrong guess:** that the start had ended early, so that the slow member never looked slower than the majority.
The periodic probe of the majority corrects that within 0.5 s.

A Linux bridge sends clones of a multicast packet to all ports but one, and the original to the last. The original is
still charged to the sender's socket, so that port's queue counts in `SIOCOUTQ`. `experiments/raw_multicast` shows it:
with one of three links at 40 Mbit/s, the other two receivers got 390 Mbit/s for two choices of that link, and 40 for the
third. The port is chosen by its address in memory, so about one pool in 64 has the slow host there. The sender lowered its
estimate of the capacity for every block that met a long queue, reached the slow link's rate before the member had been
judged, and ended each later probe in the same way.

| Simulator with that port, 64 clones, 64 MiB, 400 Mbit/s | The others, in W |
|---|---|
| Before | 10.2, and no removal |
| The queue only paces, at 60% of the rate. The members' delay alone sets the capacity | 1.08 |
| The start also waits two intervals for the members to confirm the queue (kept) | 1.12 |

Without that wait the start overshoots where the queue is real: a fault's p99 with 64 clones was 6.3 ms instead of 5.1.
The factor is not a half, because the start leads what arrives by at most two, and would stand still.

Real daemons did not lock in again: whether they do is a race at the start. With the slow host on that port (found by bisection with
the raw sender), 48 or 64 clones, W of 1 to 1.3 s and a loaded machine, the others took 2.7, 3.5 and 4.0 W before, and 1.7, 2.6 and 3.0 W after.

Relays now pace by their own queue too. It was what a blocked host's request waited in, after the start had overshot:
15.1 ms became 8.8 at the 99th percentile (simulator, 64 clones).

## Jitter

`--server-jitter-ms` delays all that the server sends by a random time that changes every 20 ms. The delay exceeded the
target, the rate fell, less arrived, and the estimate of the capacity followed it down. Simulator, 16 clones, 192 MiB,
1 Gbit/s, in W on multicast and on the relay:

| Version | Up to 15 ms | Up to 40 ms |
|---|---|---|
| Before | 5.5, 2.8 | Over 37, 9.7 |
| Only the jitter estimate, as a larger target | 1.67, 1.75 | 3.6, 2.7 |
| Only the capacity as the most that arrived in three intervals, instead of the last | 1.32, 1.70 | 1.59, 2.14 |
| **Both, with the estimate subtracted from the delay** | 1.24, 1.28 | 1.62, 1.65 |

The rest is the first second, after which the link is full. Variation between a member's successive reports was rejected on
paper: it misses jitter that changes more slowly than the reports, and counts a growing queue.

Three mistakes made the estimate find jitter where there was none. It saw the slowest member, who changes. It saw the
stragglers of a stopped stream. And a helper's stream that used it pushed the group stream off a rejoined member's link.

## Removals on machines that stall

An uncompressed first fork had removed 21 to 49 of 64 hosts. `--dip-interval-ms` reproduces that: each link falls to a tenth
for 200 ms every 2.5 s. With 32 clones, 384 MiB and queues of 300 ms, on multicast and on the relay:

| Version | Removals | W |
|---|---|---|
| Before | 44, 59 | 2.7, 3.8 |
| The timeout for a lagging member doubles with each recent removal (rejected; `experiments/removal_backoff`) | 7, 7 | 6.2, 4.7 |
| The changes on this page | 42, 39 | 3.2, 2.4 |

**Wrong guess:** that the removals were the harm. A member that stays closes the window for everyone, and the server alone
repairs what it has lost; a removed one is served by a sibling. The harm was in what followed. A host that rejoined began a new
sweep, and its helper served the abandoned pulls as well, up to 96 MiB of them: one host was sent 1.65 images. Pulls now name the
oldest request that is still needed. With a link that recovers after 0.8 s (8 clones, five seeds on each fan-out), the slowest clone took
1.18 to 1.31 W instead of 1.27 to 1.52.

With these changes the same fork on 65 new two-core machines removed no host (one run: 38.2 s, 1.017 copies). Its trace showed
two other losses, which were fixed afterwards and have not been measured there:

- A block that a relay had lost waited for the reordering allowance, and then for three siblings that lacked it too. That
  is more than the log window, so the stream stopped in 18 of 583 intervals. Only one sibling is now asked for such a block.
- What arrived during such a stop became the capacity, and the rate needed 0.7 s to recover from 48 MB/s. Those samples are ignored.

Between the stops about 90 MB/s arrived, whatever the rate, which is the limit of two cores.

## Smaller changes

Each was measured by itself, in the simulator unless stated.

| Change | Before | After |
|---|---|---|
| No repairs for a member whose link is full, including those already queued: the others beside a slow host, 64 clones, relay | 1.22 W | 1.125 W; 1.11 undisturbed |
| A start that meets other streams falls to what they get, and a drain lasts at most 30 ms and does not suspend the estimate: four forks of 64 clones on the relay | 5.2 W, 1.72 copies | 5.0 W, 1.20 copies |
| The same on multicast | 4.34 W, 1.21 copies | 4.28 W, 1.07 copies |
| A delay target of 0.7 ms instead of 1.5: fault p99 of 16 real clones without huge pages, at the same rate. The default is 0.8 | 6.4 ms | 5.5 ms |
| A second probe without an arrival makes every gap due: worst of ten seeds at 5% loss on the relay, time share of the last 10% | 17% | 13% |

Halving the reordering allowance at such a probe changed nothing, because the time went into retries.

Blocks had been sized for the stream's own rate, so four forks sent four times as many for the same bytes, and a stream that
lacked CPU time made them smaller still. They now follow the most that the link has carried.

## Four forks of 64 clones

They had used 46 to 75% of the link. A profile on 16 cores showed 14% idle time and no single hot spot, and the server's log showed
blocks of 9 to 18 KB, each with a send and 64 wake-ups. On an idle 32-core machine, alternately and one run each, the release before
and all changes of this page together used 72% and 90% of the link on multicast, and 75% and 87% on the relay. The second build also has
a cheaper data path, so the block size was not measured by itself.

## What a fault still waits for

It passes the blocked host's uplink, which on the relay is as full as the server's, then the server's uplink and its own downlink. Each
holds a block or two, and at 400 Mbit/s a block takes 1.3 ms. **Tried:** blocks of 0.7 ms instead of 1.5. In the simulator the p99 with
64 clones on the relay fell only from 7.6 to 7.1 ms, and a scan of 48 MiB from 1.17 to 1.10 W. Real daemons on 16 shared cores gained
nothing (16 against 17 ms, 1.39 against 1.35 W, one run each), and each used up to a third more CPU time. Not kept.
