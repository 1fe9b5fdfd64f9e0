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

**The roofline there is CPU, not the link.** Per GB, a receiver spends about 8 core-seconds in the
tunnel, 4 to 7 on the first touch of fresh virtual-machine memory (0.25 GB/s, with or without huge pages),
and 2.5 in the transport, mostly in the kernel's UDP path. The all-to-all probe that defines W pays only the
first. Two cores therefore allow 115 to 140 MB/s on a typical host, and the slowest hosts lose 10 to 20% to
steal time.
