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
(`page-flow-control.md`). The last row was a cost of offers: the 2-core server reads
every page twice and handles 64 hosts' requests, and compresses less. On incompressible data the same case
took 39.7 and 45.8 s, against 36.5 s with both techniques off.

## Offers

At first, prefetched pages were offered whenever a member had a cache. A miss costs only 0.8% of the link,
but the server reads the page twice and handles every host's request. Worse, a host that had given up on
offers got a single page for each fault, because the page's chunk was still waiting to be offered. Now offers
stop after 2,048 pages of misses, and one chunk in 17 stays a probe, so that evidence can turn them on again.
In the simulator, with 16 hosts whose caches hold another 512 MiB image, offered pages fell from 118,782 to
7,845 and requests from 23,061 to 12,558, against 11,651 with empty caches.

A warm fork of the 3 GB index on 65 machines sent each host 37 MB, or 1.2%.

### Who is cold

If most members have a page, a host that misses it should copy from a sibling, and not make the group receive
it. The first rule compared each member's hit rate with one half after 256 pages. **It failed on real images**,
whose first 1,500 pages are libraries that every cache has. With a new index, the hosts that reported misses
first were removed one by one, while those that were further behind still looked warm, and the fork crawled
at 14 MB/s. The second rule counted a member as warm with a hit rate of 75% over 4,096 pages, and as cold under 25%.
**It failed in between**: a host with 40% of the image was not cold, so the group was sent all that it missed.
That explains the warm forks in which every host received 14 to 76% of the image.

Hit rates were the wrong measure. All members see the same offers, so the rule now compares counts of misses,
and takes every offer on which a member has yet to report as a possible miss. A small allowance goes to the
group in any case, so that a host is not removed for lacking only the libraries.

| Simulator: 16 hosts, 512 MiB, relay | Median host receives: before | After |
|---|---|---|
| One host has 40% of the image, the others 99.5% | 62% | 3.5% |
| Two hosts have no cache | 1.3% | 3.4% |
| All have 99.5% | 1.3% | 1.3% |

The allowance is the 2% in the second row; for 3 GB it is 1%. The partly warm host now finishes later, after
0.95 W instead of 0.66 W, because one sibling serves it.

**The third rule failed when every host was partly warm.** On 2-core VMs, clones of `flockfork map` ended before
their hosts had cached everything, and each host kept a different part. Half of the members always miss more
than the median, so one after the other was removed, to copy from a sibling that lacked the same pages: the
second fork took over 150 s, against 53 s cold. My simulated caches had all been subsets of each other.

A host now leaves only if most members miss less than a quarter as much, and only while the group has been
sent under an eighth of the offered pages. Above three quarters, offers stop. With 32 hosts that have from 3 to
99% of the image, the simulator went from 9.56 W to 1.08 W, about the time of a cold fork. The other mixed
cases changed by less than 0.02 W or got faster.

One sibling still serves each cold host, at 45 MB/s on these VMs. A host that lacked 15% of the image finished
12 to 15 s after the others. Striping its requests over several siblings is the next step.
