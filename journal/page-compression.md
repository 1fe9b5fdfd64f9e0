# Compression and offers

## Problem

minimap2's index compresses to less than half, so the wire time is not a lower bound. But zstd level 1 needs
a core for every 400 MB/s, and must not slow a fast link or incompressible data.

## Policy

The effort is a number from 0 (none) through 1 (LZ4) to 2 (zstd), and blocks alternate to reach values in
between. It falls when the link has waited for a block for over 15% of an interval, and rises otherwise.
After four incompressible blocks in a row it only samples, down to one block in 33.

**Wrong guess:** a closed receive window also means "short of CPU", so compress less. On separate machines
the first version sent 0.89 copies of an index that compresses to 0.43. A busy receiver is helped by
compression: its tunnel costs 8 core-seconds per GB of wire, and zstd about 1 per GB of pages. Now only the
sender's own wait counts, and the same job sends 0.43 copies.

minimap2's 3 GB index, 64 clones on 65 machines with 2 cores, one run each, on builds up to 20 minutes apart:

| Settings | Copies | Fork overhead |
|---|---|---|
| No compression, no cache | 1.02 | 46.8 s |
| Compression, no cache | 0.43 | 36.6 s |
| Compression, and caches that hold another image | 0.58 | 50.2 s |

The bytes fall by 57% and the time by only 22%, because the receivers' CPU is the limit
(`page-flow-control.md`). The last row is a cost of offers that is not yet removed: the 2-core server reads
every page twice and handles 64 hosts' requests, and compresses less. On incompressible data the same case
took 39.7 and 45.8 s, against 36.5 s with both techniques off.

## Offers

Prefetched pages are offered whenever a member has a cache, without first guessing whether it will hit. A miss
costs the digest twice, 0.8% of the link, and the server hashes each page once. An adaptive switch was
rejected: once offers stop, no evidence would ever turn them on again.

A warm fork of the 3 GB index on 65 machines sent each host 37 MB, or 1.2%.

### Who is cold

If most members have a page, a host that misses it should copy from a sibling, and not make the group receive
it. The first rule compared each member's hit rate with one half after 256 pages. **It failed on real images**,
whose first 1,500 pages are libraries that every cache has. With a new index, the hosts that reported misses
first were removed one by one, while those that were further behind still looked warm, and the fork crawled
at 14 MB/s. Now a member counts as warm only with a hit rate of 75% over at least 4,096 pages and half as many
offers as the cold host has seen.
