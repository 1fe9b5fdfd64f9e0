# Liveness beside a degraded link

Older entries call the unit of a stream a block. It is now a frame.

## Problem

When one link fell from 1,000 to between 3 and 6 Mbit/s during a transfer, every healthy clone failed with
`page source lost`. The server logged `log_room_kib=0` and kept sending 115 MB/s. Rates of 2 and of 7 Mbit/s passed.

Three rules could remove a member. Each diagnosed one cause, and this member escaped all of them:

| Rule | Why it did not apply |
|---|---|
| Congested and under 70% of the majority's rate | A batch of 64 KB arrived every 100 ms. The rate meter discards samples over 75 ms as idle time, so the rate was unknown |
| Holds the stream under a quarter of its rate | The stream's rate included repairs, and the member's repairs filled the link |
| Silent for 400 ms | It answered after every batch |

The rule that withheld repairs from a full link had an exception for members without a recent arrival, which this one
always was. The simulator had missed it because its queues were limited by time. With at least 256 KiB, as in a local
pool, it failed in five of six runs at 3, 5 and 6 Mbit/s.

## Design

A fourth diagnosis would have left the next gap. The mechanisms instead bound each shared resource by its use:

| Resource | Bound |
|---|---|
| Windows, rate and link time | A delay budget, charged by the clock for what the others lose. It outlasts a membership |
| Repair bytes | A window that only feedback opens. It replaced the rule for a full link |
| Relay stripe and helper duty | A comparison of the direct path with the median host's. Progress cannot serve: behind a slow uplink, the *others* lack data |
| A member's uplink | Its unicast streams yield to forwarding and feedback |

## What the random schedules found

Each row adds to the one before. The changes within a row were made together, and not measured one by one.

| Version | Seeds that violate a bound |
|---|---|
| Release 0.3.0 | 154 of 1,920 |
| Budget, repair window, path check on stream feedback | 15 of 360 |
| Round trip measured directly; degraded members left out of the majority; forwarding first; real queues in the simulator | 7 of 360 |
| No floor of 25 MB/s under the capacity probe; smaller flight windows on slow links; helpers keep a share of the stripe | 4 of 420 |
| The rule for a full link removed; abandoned pulls cancelled | 23 of 7,680 |
| Silence is a symptom; healthy members' repairs first; unicast streams adapt despite faults; later rejoins need 85% of the rate | 24 of 20,000 |
| Lag counts only beyond the flight window; unicast pauses behind a long send queue; no rejoin on a degraded path | 6 of 20,000 new seeds |
| A relay's own losses are a symptom; fair queueing among relays; a slow relay's queue is not the majority's | 12 of 100,000 |

**Wrong guess:** that excluding a suspect relay is harmless. N members need N - 1 uplinks, so a second exclusion
overloads the rest, whose queues then make them suspects too. One run lost 32 s that way. Three causes fed the loop:

- A helper's unicast stream started at 25 MB/s and filled its own uplink.
- Members that do not relay always lag those that do, and lag prolonged the verdict.
- A returning relay had the lowest modelled load, so it was given every frame until it overflowed.

**Wrong guess:** that a stream's round-trip time describes the member's link. With two members, each sample passes the other one.

Faults that were older than this work:

- With many faults, a unicast stream ended no control interval, and stayed at 9 MB/s after its link had recovered to 2.3 Gbit/s.
- On links under 200 Mbit/s, a false jitter estimate let the rate rise to 25 MB/s whatever arrived.
- A repair for the group could go to a relay that already had it, and so forwarded nothing.
- A relay that lost half of its input held each frame for repairs, and the others lost 2 to 3 s at 2 to 4 Gbit/s.

Three bounds of the test were widened after runs had violated their first form. The server's copies went from 2 + D to
2 (1 + D) for D degraded links, and all hosts' from 2 N to 2 (N + D), since such a host can lose its first copy. Recovery
went from 3 W to (2 + D) W, since the server may be the only source for D hosts. The bounds on the healthy clones' time
never changed.

## Cost elsewhere

Simulator, 1 Gbit/s, one seed each. Time in W on multicast and on the relay.

| Scenario | Release 0.3.0 | Now |
|---|---|---|
| 16 clones, 128 MiB | 1.051, 1.072 | 1.053, 1.075 |
| 64 clones, 64 MiB | 1.124, 1.311 | 1.126, 1.300 |
| Four forks of 16 clones | 4.146, 4.316 | 4.147, 4.317 |
| 32 clones on eight cores | 1.254, 1.956 | 1.244, 1.966 |
| 5% loss | 1.127, 1.417 | 1.159, 1.359 |
| Server jitter of 40 ms | 1.576, 1.730 | 1.684, 1.721 |
| One of 32 links at a tenth | 1.067, 1.133 | 1.091, 1.138 |
| Each of 32 links falls to a tenth for 200 ms every 2.5 s | 3.879, 2.622 | 1.824, 2.225 |

## Real daemons

`tests/link_schedules.py` ran 80 schedules on the version of the fifth row and 300 on the last, without a violation. So
there was nothing new for the simulator to reproduce. The three largest losses were 0.86, 0.84 and 0.81 s, for which
the simulator gives 0.29, 0.71 and 0.84 s.

## The last 12 of 100,000 seeds

Nine had healthy links of at most 109 Mbit/s, where a tenth of the rate is already 2 s. All are now tests. Any change alters
every later event of a run, so a cause is certain only where the trace showed it.

| Seeds | Lost time, before and after | Cause |
|---|---|---|
| 96214, 44620, 59321 | 10.1, 2.5, 3.0 s; 0.2, none, 1.1 s | A removed host that had caught up once pulled nothing more, although a degraded path kept it out of the group. Healthy members were also removed, and asked degraded siblings for repairs |
| 77310, 70462 | 4.5, 2.2 s; 0.1, 0.6 s | The repairs of the server's unicast stream to a host with a long round trip had no limit |
| 97656, 53223 | 3.3, 2.9 s; 0.2, 0.3 s | Cache misses were left to a single warm sibling, or waited for a silent one's report |
| 88890 | 2.7 s; none | One sample from behind the slow relay cut the rate from 50 to 0.2 MB/s |
| 47408 | 2.5 s; 0.4 s | A multicast member that lost 78% of its input showed no symptom |
| 92625 | 2.2 s; 0.7 s | A degraded member's repairs caused losses at the other, and so stayed under twice the median |
| 76111 | 2.2 s; 0.1 s | Not isolated. With speculative offers, its warm hosts finish in 3 s instead of 13 |
| 21549 | Finished in 20.4 s; in 8.4 s | Three hosts shared one helper while the server was idle |

One of 2,313 new seeds, 230465, lost 2.5 s, as it did before these changes. A step of 7 ms in one relay's delay passed for a
queue, and ended every probe of the majority's rate. Only a majority now ends such a probe.

The widened bounds still detect the original fault. On the transport of 0.3.0, seven of the eight `LinkDropTest` cases exceed
both time bounds and the server's bound (5.5 to 9.8 copies against 4), and four the total. None exceeds the recovery bound.

## A stale page count hid a warm group

Seed 320208 has three clones that cache 76% of the image, and a cold standby. One link falls to 0.2 Mbit/s during the speculative
offers, so that member's count of reusable pages stays at 5,760 while the others reach 24,347. Two of four are no warm
majority. The standby therefore requested its pages from the group instead of copying them from a sibling, and the healthy clones'
misses queued behind pages that they already had.

| Version | Lost time | Images that the server sent |
|---|---|---|
| Before | 2.55 s | 1.03 |
| Degraded members excluded from the vote on a member's misses (rejected) | 1.55 s | 0.97 |
| A degraded member counts as warm as far as its unreported offers allow | 0.53 s | 0.26 |

**Wrong guess:** that the vote was the cause, since it counts a degraded member as cold. That change met the bound, but the trace
showed that the group was still sent 23,113 of the standby's misses.

Without a degraded member, the final version computes the same count as before.

| Runs | Result |
|---|---|
| Seeds 600,000 to 601,599 | No violation. The 804 with one link change lost at most 0.92 s |
| The first 600 seeds with warm clones from 700,000 | No violation before or after. The 300 with one change lost at most 0.72 s, and their undisturbed times stayed within 2 ms. 16 seeds changed; the healthy clones finished between 0.24 s sooner and 0.62 s later |
| 42 undisturbed `page_simulator` scenarios, 2 to 16 clones, half to all of them warm | Identical output |

## Not solved

A queue of about 20 ms or less on a slow link can overflow while the jitter estimate hides it. Seed 44620 takes 2.4 s longer without
its link change than with it.
