# Distribution to warm hosts

## Problem

With host images, three costs of the transport remained.

- **Same parent.** The server did not know what hosts had inherited. Four faults on changed pages selected a whole block,
  a hint sent the whole range, and one cold host made the group receive and relay the image.
- **New parent.** Offers waited until faults had selected each block.
- **One cold host.** One helper read, compressed and sent everything, at 45 MB/s on small VMs.

## Decisions

[The protocol](../docs/protocol.md#warm-hosts) has the rules. These options were rejected on paper:

| Option | Why not |
|---|---|
| Send each host's bitmap to the server | 94 KB per host for 3 GB, on the start path. A count is enough to find a warm majority |
| Hash everything whenever a member has a cache | Nearly every host has some cache. A sample of 512 pages decides instead |
| Request every miss of a speculative offer | It would send the parent's untouched memory |
| Let a cold host copy all that any sibling has | A former standby has the untouched memory too |
| Let a cold host's own faults select its blocks | One clone needs over a thousand round trips for 3 GB |

## Results

Simulator, relay, 1 Gbit/s, 3 ms round trip, pages that compress to 0.46, one seed. `--worker-pool-mb-per-second` sets how
fast a host hashes or copies.

| Case | Before | After |
|---|---|---|
| New parent, 1 GiB, 2 GB/s, 4 clones | 1.03 s | 0.64 s |
| The same with 64 clones | 0.70 s | 0.70 s |
| New parent, 3 GB, 6 GB/s, 64 clones, with 0.2 s for the scan | | 0.84 s |
| One cold host among 63, same parent, 3 GB | | 0.47 W; the server sends under 0.1% |
| One cold host among 63, new parent, 3 GB | | 0.49 W; the median clone takes 0.89 s |
| Incompressible, 16 clones, 128 MiB; multicast and relay | 1.053, 1.075 W | 1.053, 1.075 W |

**Wrong guess:** that 64 clones wait for their faults. Together they select all blocks faster than the server hashes them.

Opening a session of 3 GB takes 0.6 to 1.0 ms, and the first one of a process 11 ms. On an overloaded local pool with
minimap2, the parent sent 0.7% of the image to four warm hosts and a cold one.

**Failures on the way:**

- A cold host's first 32 faults selected up to eight blocks for the group. They now cause no prefetch.
- Warm hosts closed their sessions when their clones ended, which left the cold host without helpers.
- A cold host learned of a warm group only at the next heartbeat. When it learned earlier, its helpers and the
  group's allowance for misses overflowed its link together. A host that has missed the sample now gets no allowance.
- Rotating a fault's retries over three helpers before the server gained nothing, and was removed.

## The order of a new parent's offers

With 62 clones on separate machines, the median clone lost 1.6 s. A profile of one host showed 2.0 of the daemon's 3.1 CPU seconds in the kernel's zeroing of
huge pages, and only 0.2 s in the copy. That is the cost of fresh memory, although the earlier image was being recycled. The clones' faults selected blocks at random,
ahead of the sweep. Two parents' blocks are not aligned, so an old block is free only once two new ones are complete: with a share f of the new blocks, f² of the
old ones. Up to a quarter of the image therefore went to fresh memory. The sweep also took 1.3 s, because an offer counted 128 bytes per page in the backlog window.

Faults ahead of the sweep now select nothing, and an offer counts its real 80 bytes. Together, and on other machines, the median clone lost 1.25 to 1.38 s.

## Startup pages

A repeat fork pushed all startup pages to hosts that had most of them. If no member is cold, it now leaves out those that equal the previous generation's. On a local pool of
four clones, the group stream of such a fork fell from 510 to 30 KB. With a cold member they are still sent, since it would fault on each in turn.

## Byte planes

Frames of 112 KiB from the memory of minimap2 with a 250 Mbp index, on one core, without the transposition's time:

| Input | zstd parameters | Ratio | Compression, MB/s | Decompression, MB/s |
|---|---|---|---|---|
| Pages | Level 1 | 0.425 | 385 | 1,089 |
| Pages | Level -1 | 0.491 | 460 | 1,297 |
| Planes in one block | Level 1 | 0.409 | 555 | 1,473 |
| A block per plane | Level 1 | 0.395 | 430 | 1,228 |
| **A block per plane** | Level 1, `hashLog` 8, `minMatch` 7 | 0.398 | 614 | 1,287 |
| A block per plane | `hashLog` 10, `targetLength` 30, forced Huffman coding | 0.396 | 837 | 1,449 |

The last row needs a parameter outside zstd's stable API. With the sample and the transposition, an 80 Mbp index went from
0.403 to 0.375 and compressed 1.56 times as fast. No frame of a Python heap was taken for an array of words.

## Not solved

A new parent's sweep still waits for the slowest host's backlog window after 0.45 s, and ends after 1.0 s. No host has been profiled since the order was fixed.

Each helper's stream starts at 25 MB/s, which together probably overflows a slow link. Two cold hosts among six warm ones, with
48 MiB at 200 Mbit/s, take 1.10 to 1.33 W instead of 1.03 to 1.15 W, while the server sends 0.02 copies instead of up to 0.27.
