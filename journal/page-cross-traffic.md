# Saturated links

## Problem

On 64 machines, beside another program that saturated the parent's link, the stream fell to 1.5 MB/s behind a queue of 273 ms,
and 62 clones reached the page timeout of 60 s. In an undisturbed fork of 3 GB, one host was removed at 8 s and rejoined at
48 s, 20 s after the others had finished.

## A share beside TCP

TCP keeps a drop-tail queue full, so a rate that follows delay falls to its minimum. The server now reads its interface's byte
totals, and keeps half of what the interface sends. A loss-based mode was rejected on paper: one such flow gets 1/65 beside 64.

Simulator, 8 clones, 128 MiB, random scan, relay, 1 Gbit/s, one seed, in W. TCP starts at 200 ms. Half of the link gives about 2.

| Connections | MTU | Queue | Before | After |
|---|---|---|---|---|
| 1 outgoing | 9,000 | 30 ms | 2.8 | 1.9 |
| 64 outgoing | 9,000 | 30 ms | 5.8 | 2.1 |
| 64 outgoing | 60,000 | 30 ms | Over 55 | 5.9 |
| 64 outgoing | 60,000 | 200 ms | 13.9 | 4.2 |
| The same, started before the fork | 60,000 | 200 ms | 6.4 | 6.8 |
| 64 incoming | 60,000 | 200 ms | 6.8 | 1.8 |

**Wrong guess:** that the rate was the whole problem. On a local pool (4 clones, 64 MiB, 200 Mbit/s, W = 2.7 s), 64 CUBIC
connections that ran for 42 s stopped the fork until they ended, with or without the floor, and in release 0.3.0 too. The host's own
interface queue dropped the batches, which UDP reports only with `IP_RECVERR`. Sending a refused batch as single datagrams
was not enough. With retries of those every 200 µs, three forks took 5.3, 6.6 and 7.1 s.

## Faults in order

The server dropped a request while 384 replies waited, so a later request could overtake it any number of times. A failed
host had 8,469 retries for 211 faults, which fits that cause without proving it. Such requests now wait in a queue.

## A host that stayed outside the group

The simulator showed two causes. A helper that lacks CPU delivers 36% of the stream's rate, and a rejoin needed 85%. After a
rejoin, the catch-up overflowed the host's link, since the rate does not follow a degraded member, and it was removed again in 0.4 s.
The required share now falls with time, and the catch-up pauses. Relay, 10 clones, 1 GiB, the stalled host's time in W:

| Stalls in the first 3 s | Before | After |
|---|---|---|
| Four pauses of 500 ms | 1.31 | 1.23 |
| Four times 250 ms at 20 Mbit/s | 1.36 | 1.16 |
| The same with little CPU | 1.65 | 1.45 |

**Failures:** cutting the helper's rate to 5% at a rejoin did not prevent the removal, and seed 96214 lost 7.1 s in that version.
Seed 44620, with four hosts, lost 9.1 s with the pause and 3.0 s with both changes, so they apply only to larger groups.

## Not solved

- If the server's interface is ten times as fast as the members' links and carries unrelated traffic, the floor overflows queues of
  30 ms: 1.37 W and 1.45 copies on the relay, against 1.07 W with queues of 200 ms.
- A host whose link recovered from a fifth of the rate took 1.19, 1.19 and 1.53 W in three seeds, against 1.28 W before. In release 0.3.0
  every clone took 1.33 to 1.35 W.
- Without prefetch, 1,000 faults per second on 8 Mbit/s lose most replies, because unpaced replies do not lower the rate.
