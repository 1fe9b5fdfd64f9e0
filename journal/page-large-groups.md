# Large groups on hosts that lack CPU

## Problem

A fork of 256 clones took four minutes on machines with 15 daemons each, and in a local trace the server
removed 201 of the 256 hosts as unresponsive. The simulator had no CPU cost and could not show it. It now runs
each host's threads round-robin on shared cores (`--cores`, `--hosts-per-machine`, `--batch-us`).

## Causes

The first guess, that the roster's announcements of N² bytes overloaded the server, named only a consequence
of the removals. A trace of 257 daemons on 16 cores showed the server sending 1.3 MB/s at a rate of 25 MB/s.

| Cause | Change |
|---|---|
| The server read 32 messages in each turn, and a turn took 30 ms. Its socket's backlog grew without limit, so the *members* looked silent | A turn reads 2 MiB. A silent member is removed early only if the others wait for it |
| Blocks shrank to 9 KiB with the group's size, also on multicast, and again with the rate when the window closed | Their size follows the link, and the group only on the relay |
| Single-page replies had 2% of the *rate*, which was 40% of what was sent | 2% of the pages sent |
| Time in sockets and relays is not queueing delay, so the stream had 28 MiB, or 5 s, in flight | The flight window |
| A late block was requested again every 25 ms: 480,000 requests for 16 MiB | Retries wait for half of the reordering |
| The stream started 30 ms after the first join, on the relay. Late hosts needed repairs, and multicast then overtook the relayed blocks | It starts when joining stops, and hosts answer multicast probes before that |
| Each removal sent every member the whole roster, and choosing a helper took N² steps | A log of changes; counts |

## Results

256 clones, in seconds. The simulated image has 16 MiB. Each column includes the ones before it.

| Hosts | Before | Blocks, single pages, removal, roster | Flight window | Retries |
|---|---|---|---|---|
| Simulator, multicast, 16 cores in all | 2.7 | 1.6 | | |
| Simulator, multicast, 4 cores in all | 32 | 7.0 | | |
| Simulator, relay, 16 hosts on each 2 cores | Unfinished | Unfinished, 89 removals in 6 s | Unfinished, 8 removals in 8 s | 4.7, no removal |
| Real daemons, multicast, 16 cores, 32 MiB | Over 60, 50 removals | | | 6.5, no removal |

Relaying a block for 192 ms instead of 96 ms gave 3.3 s in the third row, but 1.8 copies on links of
200 Mbit/s, and was not kept.

## What remains

With 64 hosts on each core, the simulated server spends its share of the CPU on reports and repeated faults,
and the relay delivers 0.4 MB/s. It no longer collapses, but a report interval that the server chooses would be
the next step.
