# Fan-out without multicast

## Problem

Most clouds have no multicast, and a server that unicasts takes N times the wire time. In a striped relay
each member forwards 1/N of the blocks to the others, so every uplink and every downlink is full at once,
and any irregularity becomes a queue.

## Options

| Method | Where | Time in W |
|---|---|---|
| Unicast from the server (`transport.fan_out=unicast`) | Simulator, 16 clones | 16.3 |
| Multicast | Simulator, 64 and 256 clones | 1.03, 1.04 |
| Two-hop relay on datagrams | Simulator, 64 and 256 clones | 1.09, 1.14 |
| Pipelined TCP chain | 65 machines, 3 GB | 4.3 |

**Datagrams against TCP streams.** A relay over TCP was not built. Its bound is the all-to-all TCP probe
that defines W, and on 65 machines the relay on datagrams delivered 3 GB to the group in 1.3 W while also
installing the pages, with the receivers' CPU as the limit. TCP would also put a fault's reply behind
megabytes of bulk data in socket buffers, and need N² connections for each fork.

**Deeper trees** were not built either. They do not reduce any host's bytes, and add a hop and a point of
failure. What they would shorten is the time that one relay needs for one block, which smaller blocks also
do: at 256 clones that time is held to 96 ms, at a cost of 5 points over 64 clones.

## Keeping the arrivals even

A relay that sent a 62 KB block to 63 members at once would fill its uplink for 32 ms, ahead of its own
faults. If relays served the members in different orders, each downlink would see random arrivals at 95%
load, and a mean queue of ten blocks. So all relays use the same order and the stream's rate, and member j
sees the server's spacing, j block times later.

That holds only for blocks of equal size. Blocks that ended at a chunk boundary overtook each other, so they
are now filled across chunks.

**Wrong guess:** a relay with a backlog should speed up with the square of its waiting jobs. Small repairs
counted as jobs, the bursts overflowed its uplink, and the losses made more repairs. It now speeds up by 10%
for each block of backlog.

**Startup.** Pacing at the initial 200 Mbit/s made the last member wait up to 90 ms for a startup block. The
first 512 KiB now go in 9 KiB blocks, which relays forward unpaced.

## A helper is half as fast as the group

On 65 machines one pair of hosts carries about 50 MB/s, and the all-to-all pattern about 100. One host was
removed 12 s into a 3 GB transfer. The group finished after 36 s, and that host, which stayed with its helper
until it had caught up, after 86 s. A host that is removed for a passing stall now rejoins at once, and
pulls only what it missed. Giving every removed host such an attempt was tried too: a link at a tenth of the
rate then cost the others 10% of a 2 s transfer, and finished a quarter later itself.

That left a host that stalls twice within a second, which one of 64 machines did at the start of three
successive forks. The group finished 3 GB after 29 to 32 s and that host after 49 to 58 s, although in forks
without a removal it kept up. A removed host now tries again at doubling intervals, provided that it has
received a third of what the group has. A link at a tenth of the rate does not qualify.
In the simulator, the attempts cost a link at 40% or 55% of the rate 7% of its time, and the others 2%. With a
fifth as the threshold and 0.6 s as the first interval, a link at 30% took 6.3 W instead of 3.5 for 128 MiB.
