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
