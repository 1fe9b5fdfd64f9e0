# Prefetch by fault density

## Problem

A random scan must fill the link at once, yet faults on 0.1% of the pages must fetch under 5% of the
image, and a scan of one half must fetch under 5% of the other. Until 0.1% has been touched, a scan and
sparse access are the same, so no policy can start sooner than that.

## Rule

Faults on 0.1% of the pages are Poisson with a mean of 0.51 per 2 MiB chunk. Four or more occur in 0.2%
of the chunks, so that is the threshold for a chunk by itself.

| Version | Result |
|---|---|
| Four faults, fewer when many neighbours are selected | Met the sparse and half-scan targets. One clone needed 3,300 faults in sequence for 2 GiB, and was bound by round trips |
| Also nine chunks at once where the 16 chunks on each side average one fault | Kept. In the simulator (16 clones, 256 MiB) sparse access fetches 0.9%, and a half scan 1.6% of the other half |

A density test over one wide window was rejected on paper: a scanned half makes the window dense, and
then every stray fault in the other half fetches 2 MiB. Requiring both sides fixes that, and so does
counting at most two faults per chunk, for the cluster of faults on libraries and the stack.

A much lower threshold while digests are offered was rejected too. A missed offer becomes a request for
data, so any non-empty cache would turn sparse access into a full transfer.

## What to send for a fault

With 64 clones each waiting for one page over a 3 ms round trip, single pages would be 87 MB/s of a
130 MB/s link, as 21,000 small datagrams a second in and out of every relay. So beyond a budget of 2% a
fault in a selected chunk is answered with a whole block. The price is latency when every clone faults
all the time: one block per clone, 86 ms at the 99th percentile for 64 clones at 400 Mbit/s.

**The failure that the simulator missed.** On 65 machines, minimap2 with two threads per clone and
caches that held another image ran at 10 MB/s for minutes. Pages that had only been offered were not in
the data queue, so every reply was a single page. Those were unpaced, and a blocked receiver gets its copy
first, so it faulted again while the relays' queues overflowed. The singles also kept the window closed to
the offers that would have ended it. The simulated clones have one thread, and stayed below the load at
which this starts. Now unpaced replies are limited to 30% of the rate, and bulk data gets a turn after
every two paced singles. The same job then ran at 115 MB/s.

## Known cost

Clones that read in the same random order produce one distinct fault per round trip together, so dense
access is recognized only after about one round trip per chunk: seconds per GiB on a 3 ms network.

## The order in which chunks complete

On an idle machine, 16 clones had their last page after 1.07 W and finished after 1.20 W. Every clone of a
random scan is always blocked, so nearly every block answered a fault, with that page's neighbours. All chunks
filled evenly and none was complete before the end: 435 of 4,096 huge pages had been built when the clones
finished, and they scanned small pages while the rest were collapsed. With 8 clones there were enough other blocks
to hide this.

Such a block now has two pages from the fault and the rest from the oldest chunk, unless the page before the
fault has been sent, which marks a sequential scan. The fault waits no longer than before. On a busy machine,
one run each, the time from the last page to the end fell from 0.71 to 0.29 s, of which 0.2 s is the scan.
Giving bulk blocks a fixed share of the turns would have done the same, but would have delayed faults.
On the idle machine the overhead of 16 clones fell from 1.20 to 1.07 W on multicast, and from 1.22 to 1.08 W on
the relay. Other changes landed between the two measurements, but the time of the last page stayed at 1.07 W.

That left the bulk blocks that had already been prepared. While faults never ceased they got no turn, and they held the last pages of
the oldest chunks. A shorter queue made it visible: at three quarters of an image of eight chunks, two were complete and three lacked
15 to 90 pages. A bulk block now follows every four replies.
