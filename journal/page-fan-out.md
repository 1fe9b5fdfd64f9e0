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

`experiments/fan_out` builds the relay on datagrams and on TCP, with trees of any degree, on real sockets with
the product's sealing. It installs no pages, and its datagrams have a fixed rate and no congestion control. The
delay is a block's, from the server to the worst host, as median and 99th percentile.

## Datagrams against TCP streams

65 two-core machines, 512 MiB in blocks of 59 KB, two hops.

| Carrier | Offered Mbit/s | Delivered Mbit/s | Server copies | Delay, ms | Receiver's CPU s/GB |
|---|---|---|---|---|---|
| TCP | Unpaced | 1,104, 1,120, 1,132, 1,151 | 1.00 | 920 to 1,360; 2,600 to 2,800 | 0.8 to 1.2 |
| TCP | 950 | 935 | 1.00 | 14; 119 | 1.1 |
| Datagrams | 950 | 931 | 1.00 | 33; 85 | 1.6 |
| TCP | 1,140 | 1,112, 1,123, 1,123 | 1.00 | 30 to 46; 170 to 370 | 1.0 |
| Datagrams, repair by the server | 1,140 | 829, 959, 1,049 | 1.03 to 1.34 | 30; 170 to 370 | 1.5 |
| Datagrams, repair by siblings | 1,140 | 732, 837, 1,016 | 1.05 to 1.53 | 29 to 56; 260 to 790 | 1.6 |
| TCP | 1,330 | 1,155 | 1.00 | 260; 1,500 | 0.9 |
| Datagrams, repair by siblings | 1,330 | 837, 880, 1,162 | 1.09 to 1.52 | 34 to 120; 280 to 630 | 1.5 |

I expected a tie, and at the network's limit TCP is the better bulk carrier. It holds 1.1 Gbit/s where paced
datagrams overload the slowest hosts, and it costs the process 0.5 s per GB less. Below the limit they deliver
the same. Datagrams stay, for these reasons:

- A real fork runs below that limit. It also installs its pages, which holds these machines to 700 to 900 Mbit/s.
- TCP's surplus is queueing. A page that a clone is blocked on may already be in a socket's buffer, where
  nothing can overtake it; at full rate that is a second.
- With 8 local receivers at 1% loss and 950 Mbit/s, paced TCP delivered 567 Mbit/s against 804, and its 99th
  percentile was 208 ms against 56, the minimum retransmission timeout. That is one run.
- Multicast needs the datagram protocol anyway, and a fork changes between the fan-outs in mid-stream. TCP would
  be a second protocol, with 4,032 connections for 64 clones.

## Two hops against deeper trees

256 receivers on 16 cores of one machine, which limits the links to 25 Mbit/s; 13 MiB in blocks of 8.9 KB at 80% of
the link, which takes 5.5 s. Three runs; all sent 1.007 copies and used 13 to 16 s of CPU time per GB on a receiver.

    experiments/fan_out/run_local.sh 256 '--link-mbit 25 --transport relay' \
        '--carrier datagram-relay --link-mbit 25 --size-mib 13 --block-bytes 8875 --load 0.8
         --repair siblings --reordering-ms 2500 --scan-interval-ms 50' '--degree 255' '--degree 16' '--degree 4'

| Shape | Seconds | Median delay, ms | 99th percentile, ms |
|---|---|---|---|
| Two hops | 6.28, 6.41, 7.41 | 730, 782, 1,036 | 920, 1,138, 1,416 |
| Degree 16, three hops | 5.68, 5.69, 6.35 | 67, 74, 168 | 165, 273, 505 |
| Degree 4, five hops | 5.58, 5.93, 6.52 | 37, 51, 166 | 73, 561, 1,046 |

A tree does what arithmetic says: it saves the time in which one relay sends one block 255 times, and nothing
else. Here that is 0.7 s. At 1 Gbit/s the product holds it to 96 ms by the size of its blocks, which is 0.4% of a 3 GB
transfer, and a blocked member does not wait for it, because it gets its copy first.

Two hops stay. In a tree a host that stalls delays a part of a quarter of all blocks at degree 4, against
1 block in 256, and every loss at an inner node is a loss of its subtree. At 90% of the link with a reordering allowance of 0.4 s, the tree
of degree 4 did not finish in 40 s, because late blocks caused requests and those made more blocks late. (On cores
shared with other work no shape finished: the experiment has no congestion control.) A tree would pay on links
far below 1 Gbit/s, or with thousands of hosts.

**A mistake in the experiment:** rotating the tree by one host for each block made a host an inner node for 64
blocks in succession. The roots now advance by five eighths of the group.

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
