# Many hosts that stall in turn

## Problem

Two cold deliveries to 64 separate hosts took three to four times as long as the others. In each, most hosts left the group within
11 s, one after another. A removed host typically received 10 to 30 MB/s behind a queue of 10 to 650 ms, while the stream's rate stayed
at 50 to 130 MB/s. The protocol's response could be reproduced, but the trigger is only probable.

**The probable trigger is free page reporting.** Every such episode began within about 30 s of a restart of the daemons, which frees gigabytes. These virtual machines
return free memory to their hypervisor in steps, 2 s apart. In one test, a machine freed 6 GiB while it received one TCP stream. Its worst 200 ms of each second had
12 to 21 MB/s before. For the next 19 s, every other second had one of 2 to 9 MB/s. But two cold forks after such a restart had no removal, and neither had two of release 0.3.0.

**Wrong guess:** that a stalled sender or relay was blamed on the receivers. A host reports the *lowest* delay over all relays, and the hosts'
episodes did not coincide.

The simulator shows the same log with links that fall to a tenth for 300 ms at random times:

    page_simulator --clones 64 --image-mib 768 --multicast 0 --mtu 60000 --delay-ms 1.5 --queue-ms 60 \
        --min-queue-bytes 8000000 --dip-ms 300 --dip-interval-ms 10000 --seed 1

Each host loses 3% of its link there, and the fork took 2.2 W instead of 1.06.

## Causes

| Cause | Change |
|---|---|
| The delay budget bounds one host's cost at 600 ms, so that of 64 hosts at 38 s. A host that had recovered spent it too, on repairs through the small window of a degraded member | Among over four members, a degraded one leaves as soon as it closes a window |
| A host rejoined only if it had received enough outside the group. But removed hosts do not relay, so they all share one spare uplink | Five attempts need no evidence |
| Each rejoin counted as a relapse, which quadrupled the time for which the host did not relay | A probation of 400 ms that leaves the backoff alone |
| When every member has missed something, none counted as a further helper, and what the first helper lacked came from the server | Up to eight such helpers, and repeated passes over them |

## Results

The slowest clone's time in W, by seed. The dips share the simulator's random numbers, so two versions do not meet the same dips.

| 32 clones, 512 MiB | A dip every 5 s | Every 2 s |
|---|---|---|
| Before | 2.25 | |
| All changes but the first | 2.26, 2.05 | |
| The first only for a member that also lags | 2.25, 1.98 | |
| All changes but the second | 1.62, 1.81 | |
| All changes but the last | | 2.38, 2.85; the server unicasts up to 175 MiB instead of 4 |
| All, with three attempts | 1.62, 1.56 | 2.38, 2.75 |
| All, with six attempts | | 2.29, 2.41 |

The probation was not measured by itself.

| 64 clones, 768 MiB | Every 10 s | Removals | Every 2 s | The server's copies |
|---|---|---|---|---|
| Before | 2.22, 2.16, 2.18 | 33 to 35 | 5.76, 5.48, 5.12 | 3.3 to 3.6 |
| **Now** | 1.62, 1.89, 1.70 | 38 to 49 | 2.65, 2.61, 2.51 | 1.4 to 1.5 |
| A healthy member that closes the log window leaves too (rejected) | 1.87, 1.84, 1.79 | 76 to 97 | | |

**Wrong guess:** that the last row would gain, because such members caused the longest remaining stops, of 300 ms each.

`SuccessiveDipTest` has a fixed schedule, in which each link dips once for 400 ms. On the relay and on multicast, 16 clones took 3.15 and
2.61 W, and now 1.63 and 1.70. With 32 clones, 2.84 and 2.37 W became 1.56 and 1.48. A host's own dip allows 1.2 and 1.1 W.

On separate machines the disturbance recurred four times with these changes. Two forks had 21 and 18 removals and took 16.7 and 16.1 s, where earlier ones with 31 and 93
had taken 22.9 and 48.6 s. Two jobs had 87 and 71 and took 103 and 100 s, where one with 122 had taken 129 s. Those are different machines.

## The window without any removal

In the two traced forks, some host's backlog window was nearly closed in most control intervals. A host spent 4.5 CPU seconds per GB on the first touch
of its memory, in bursts. The window counted 4 KiB for each page, although frames wait compressed, so it held only 17 MB of the stream, of which
the feedback loop took more than half. It now counts the real size, which is 2.5 times as much of minimap2's index.
[job-benchmark.md](job-benchmark.md) has the forks with all these changes. **They show no gain from it:** a host that stays slower than the stream closes the larger window too.

## Not solved

- A host catches up only after the stream has ended, if the stream fills its link. It cannot finish sooner than its time outside the group allows.
- One of 2,500 new seeds of `liveness_simulator`, 320208, loses 2.5 s against a bound of 2, before and after these changes. The rate of a group of four stays at a
  third of the link's after one member has been removed.
