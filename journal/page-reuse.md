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
2. **While a core is idle, and otherwise after delivery, from the clone's memory.** Chosen. In the
   64-clone minimap2 run one sampled host copied 96% of its pages late, and every host was fully warm
   for the next fork.

The late copy is not free. It runs at nice value 5 beside the aligner, as does the collapse at normal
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
  finished in about a second, yet every host received 14 to 76% of the image. My guess is a partly cold
  standby that is served through the group stream; I did not isolate it.

## A standby's copy

At first a standby pinned the cache's chunks, so that a warm standby needed no second copy. One matching
page then pinned a whole chunk: an index that shares a few scattered pages with an older one would have
pinned the entire cache, beyond what admission had reserved. I found this by reading, not by a failure.
Pinned pages now have a private partition, which also removed the code that had to undo `MADV_FREE`.

## Why a warm fork is still slow on VMs

With minimap2's 3 GB index and 64 clones on 2-core VMs, a warm host received 1.1% of the image, but
delivery took 13 s. The work itself is about 1.2 s/GB. On a typical host the two store workers used 30%
of a core, while the collapse thread used a whole one, and the group moved at the pace of its slowest
host. Delivery began at 550 MB/s and fell to 100 MB/s once the hosts had used up the memory that the
hypervisor still backed. The same effect shows in minimap2's own load time: 18.7 s into new memory, and
2.9 s right after another process had freed 3 GB.

Not built, in the order that I would try them:

- Free each cache chunk just before the clone needs memory for its pages, so that the clone gets backed
  memory, and refill the cache later. It needs no more memory, but a short-lived clone would cool its
  host.
- Let a warm host acknowledge an offer at once and fill at its own pace, so that one slow host does not
  hold back the digests for all. That would improve the median, not the slowest clone.
- Keep an exited clone's memory as a lazily freed reserve. It doubles what an idle host holds.
