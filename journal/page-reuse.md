# Verified reuse

## Design

One table for each user maps SHA-256 digests to pages in 2 MiB chunks. The transport already sends the
server's digest with every page, so filling the cache hashes nothing, and a page is hashed when it is
used. The bytes are copied to a private 256 KiB buffer first: checking them in place would let an entry
change between the check and `UFFDIO_COPY`. Because every use is checked, evictable chunks can be
`MADV_FREE`, and the kernel reclaims them before any clone runs out of memory.

| Hash, one core, 4 KiB pages | s/GiB |
|---|---|
| OpenSSL SHA-256 | 0.76 |
| IPsec-MB multi-buffer SHA-256 (chosen) | 0.41 |

A keyed GHASH would be faster, but a lookup across forks needs a pool-wide key, and one tag has only
128 bits. It was not built.

## When the cache is filled

1. **While pages arrive.** Simple, and a host is warm as soon as it has the image. On 2-core VMs it
   capped cold delivery to 64 clones at about 75 MB/s: new memory costs 4 to 7 CPU seconds per GB there,
   and the cache doubled the amount.
2. **By the workers while a core is idle, and otherwise after delivery, from the clone's memory.** With one
   `mmap` for each chunk, this stalled faults for 35 to 80 ms about every 130 ms: a new mapping waits for
   its neighbour's huge page to be cleared, and holds the process's mmap lock meanwhile.
3. **By one thread, from the clone's memory, into large mappings.** It runs while a core is idle or
   delivery has paused. A fault under prefetch now has a p99 of 5.0 to 5.7 ms on a local pool, against 5.0 ms
   without the cache. It reads and hashes each page again, 0.7 s/GB, on cores that would be idle.
4. **By up to two threads that pace themselves.** Release 0.2.0 did this; [shared-blocks.md](shared-blocks.md)
   has replaced it. At nice value 5 the one thread
   still took a whole core from the aligner, whose second slice ran at 71% of its rate: with autogroup
   scheduling a nice value acts only within the daemon's session. It also fell behind, and one host in 64
   lacked 15% of the image at the next fork. A fixed tenth of the time without an idle core restored the
   rate, but left 2-core hosts partly warm after a job of 15 s. The share now grows to all of it in ten seconds.

The late copy is not free. It first ran at nice value 5 beside the aligner, as does the collapse at normal
priority, and in one run with both the first slice took 15 s instead of 7. `SCHED_IDLE` would hide that,
but a job that keeps both cores busy would then never warm its host. A clone that exits at once leaves
its host partly warm.

## What the separate machines showed

- **A host that held another index was slower than an empty one.** A new 3 GB image crawled at
  14 MB/s, against 64 MB/s into empty caches. The C library and the guest's code are offered first and
  always hit, so hosts were judged warm and then, one by one, a cold minority. Four hosts on a local
  pool had not shown it. After the transport began to compare only hosts that had seen the same offers,
  the median clone took 3.9 s for a new 256 MiB image, against 4.4 s with empty caches.
- **`MADV_FREE` gives way to more than clones.** With a full cache and a 3 GB clone on 8 GiB, the kernel
  reclaimed up to 140,000 cached pages on a host, where dropping page cache would have been better. The
  alternative, to protect the cache during a fork and watch available memory, risks the OOM killer when
  a clone grows fast, and was not built.
- **One cold host sets the overhead.** After a 1% rewrite, 62 hosts received 2% of the image and the
  median clone took 20 s. One host had none of the image cached, fetched everything from
  siblings, and took 86 s; another had only half of it, probably because its first clone exited before
  the late copy was done.
- **Warm forks can still send data.** In a Zipf stream over five 256 MiB images, 11 of 18 warm forks
  finished in about a second, yet every host received 14 to 76% of the image. The cause was one partly warm host, often a
  former standby: without a clone it had nothing to copy skipped pages from. [page-compression.md](page-compression.md)
  has the rule that let its misses reach everyone. The cache is now also filled from a standby's copy.

## A standby's copy

At first a standby pinned the cache's chunks, so that a warm standby needed no second copy. One matching
page then pinned a whole chunk: an index that shares a few scattered pages with an older one would have
pinned the entire cache, beyond what admission had reserved. I found this by reading, not by a failure.
Pinned pages now have a store of their own, indexed by page. It appends to small pages: with huge ones, all
workers waited for the same page to be cleared.

## Why a warm fork was slow on VMs

With minimap2's 3 GB index and 64 clones on 2-core VMs, a warm host received 1.1% of the image, but
delivery took 13 s. The work itself is about 1.2 s/GB. On a typical host the two store workers used 30%
of a core, while the collapse thread used a whole one, and the group moved at the pace of its slowest
host. Delivery began at 550 MB/s and fell to 100 MB/s once the hosts had used up the memory that the
hypervisor still backed. The same effect shows in minimap2's own load time: 18.7 s into new memory, and
2.9 s right after another process had freed 3 GB.

Spare memory ([page-landing.md](page-landing.md)) and an earlier collapse ([huge-pages.md](huge-pages.md))
brought this case from 18 to 37 s down to 9.4 and 10.6 s on the same machines. The group was then still
window-limited after its first two seconds, so offers may now run 900 MiB ahead of a host instead of 224 MiB.

I also timed other digests in IPsec-MB on one core: SHA-256 0.31 s/GB, HMAC-SHA-256 0.32, SHA-512 0.37, and
SHA-256 with the SHA extensions instead of AVX-512 0.52. The digest stays.

## At 64 clones on 4-core VMs

[docs/performance.md](../docs/performance.md) has the final figures. What they showed beyond 6 clones:

- The median clone of a warm fork stayed at 2.5 to 3.3 s, but the slowest of 64 took 3.2 to 10.5 s. It was a VM whose
  slice was slow as well; its profile had no first touch, only slower hashing and copying.
- Spare memory gains less than its first measurement suggested, which had included the further workers. Without
  it, one warm fork took 3.6 s on the median clone, and the next slice ran at 81% because the collapse was behind.
- Filling the cache is not free for a cold fork: the slice after delivery ran at 83% in two of three runs, against
  99.6% without a cache. I kept the ramp, because a host that stays partly warm costs the next fork more.
- First touch also shows as steal time, and comes in bursts on single VMs. One such VM made a cold fork take 28 s
  instead of 17 s.
