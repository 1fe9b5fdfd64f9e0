# Knowing which hosts are warm

Placement guessed warmth from a rendezvous hash. The guess is wrong after a restart, an eviction or a fork that
load has moved to other hosts, and a cold host then costs a transfer of the whole image.

| Option | Verdict |
|---|---|
| Ask the hosts during placement | Not built. It takes a call to each of 1,000 hosts, or else finds only those that the hash has chosen |
| Publish every generation in etcd | Not built. It adds 64 writes to each fork, and an event for each daemon that watches the host list |
| A key of its own for each host's images | Not built. A daemon that has been idle for a minute reads the host list for its next fork, and would read twice the keys |
| **Affinity keys and sizes in the host's record** | Chosen, and later moved to [keys of their own](pool-scale.md#release-040). About 17 bytes for each index, at most 16 of them, and no further request in a warm fork |
| **Generations in the memory of the parent's daemon** | Chosen. Only that daemon can make a delta, so nobody else needs to know |

On a local pool, six forks of a 3 GiB parent rewrote the records of the clone's host and the standby once each, in the
first fork. This was not measured at 1,000 hosts.

Three rules keep it at that. An image that is still arriving is published only when it is complete or has not grown
for 2 s. Sizes within a sixteenth count as equal. The image count is corrected only while no image is in use, because
a new generation exists beside its base until its fork ends.

## Order

Load still outranks warmth for clones. Sharing a host halves the rate of two jobs of about 52 s, which costs more
than a cold start. A standby uses no cores, and a warm one is complete at once, so there warmth comes first. A host
without a clone still outranks both, because one failure must not take the standby and a clone.

A host that has just run the parent's fork but has not published it ranks between warm and cold. That also covers a
parent whose growth has changed its affinity key.

## Telling indexes apart

The affinity key was the user, the program's name and its size to within a sixteenth. Three 3 GB indexes of minimap2 looked
like one, so their jobs chose the same hosts.

| Option | Verdict |
|---|---|
| Hash a sample of pages | Not built. Fixed addresses hold other pages in a new parent, and a sample chosen by content has to read all of them |
| Files that the arguments name, or that the process maps | Not built. They can include the reads, which differ in each job |
| **Size and name of the largest file read before the fork point** | Chosen. One `stat` for each open while the index loads, and one read of `/proc/PID/environ` for each fork |

The shim overwrites a variable of the initial environment, so the daemon has the key of a resident parent that has not forked yet.
Indexes whose largest files agree in name and exact size still look alike, as do those of a program that calls `ff_fork` without the variable.

## Generations out of order

A delta named the parent's last eight generations. With a queue, a parent has dozens of captured generations, which start in any
order. A host with the whole index then had no base, and copied it into a second image by digests.

More bases would not cover a host whose image is newer than the fork. Instead, each delta keeps the oldest base while that has 63/64
of the equal pages of the next one. A host stores the delta with each image, and composes the new delta with the inverse of the stored
one. The host never needs the common base itself.

## A full pool

`experiments/warm_placement` runs the real `QueuePolicy`, `RankHosts` and `UseFrequency` on 250 hosts for 20 minutes from a cold start,
with three seeds. A host runs one clone and holds two images, and a load takes 12 s. Four users submit jobs of 4 to 64 clones and 1 to 100 s
(Zipf). Each has one index (4 images), or three of Zipf popularity (12 images, because users share none). Each keeps 16 or 4 jobs
unfinished, or else jobs arrive at 70% of the capacity. The model has no link contention, and a standby loads for free.

Each cell has the useful share of host time, and the share of clones that start cold, in percent.

| Policy | 4 images, 16 jobs | 4 jobs | 70% | 12 images, 16 jobs | 4 jobs | 70% |
|---|---|---|---|---|---|---|
| Ranking of hosts only | 95.8, 3 | 84.5, 35 | 68.7, 38 | 83.6, 39 | 71.3, 70 | 68.1, 69 |
| Search a user's 8 oldest forks for a warm one; a cold host costs 1/8 of the share | 96.1, 2 | 86.4, 28 | 68.4, 41 | 93.8, 11 | 75.3, 61 | 68.1, 62 |
| The same, with a cost of 1/2 | 96.1, 2 | 87.5, 24 | 68.6, 35 | 93.9, 11 | 78.3, 55 | 68.2, 63 |
| A cost of 1 | 96.1, 2 | 89.7, 18 | 68.4, 36 | 93.9, 11 | 80.6, 50 | 67.8, 62 |
| A cost of 1, 32 forks, and a bypass limit four times as high | 96.2, 2 | 90.7, 17 | 68.4, 36 | 95.2, 7 | 78.3, 53 | 67.8, 61 |
| A cost of 1, and no cold host in a fork's first 5 s | | 91.0, 12 | 68.8, 20 | | 82.0, 45 | 68.2, 57 |
| A cost of 1, and 30 s | | 93.0, 6 | 68.7, 6 | | 83.4, 39 | 68.1, 45 |
| A cost of 1/8, and 30 s | 96.1, 2 | 92.5, 6 | 68.6, 7 | 93.5, 11 | 80.7, 42 | 68.2, 45 |
| A cost of exactly 1/8 instead of rounded up, without a delay | 96.1, 2 | 85.7, 28 | 68.7, 34 | 93.8, 11 | 78.8, 57 | 68.2, 63 |
| **The same with 15 s, the time of a load** | 96.1, 2 | 92.1, 11 | 68.5, 11 | 93.8, 11 | 80.9, 47 | 68.2, 53 |
| The same, evicting the least recently used image | 96.1, 2 | 91.5, 11 | 68.9, 13 | 94.3, 9 | 78.9, 50 | 68.2, 58 |

The last three rows are `placement_simulator 0`, `1` and `1 lru`; the others had edited constants. The rounding alone moved one
cell by 3.5 points, so smaller differences are noise.

**Wrong guess:** that a long queue is the hard case. There a freed host nearly always finds a job of its own index. Hosts change
their index when the queue is short, and only a delay helps much then. A higher cost gives up fairness for less. A delay of 30 s has
fewer loads, but makes a job wait twice as long as a load beside idle hosts; the median job at 70% took 16 s against 14 s, and 17 s without a delay.

**Wrong guess:** that eviction by popularity matters. With two images per host, its only gain beyond the noise is in the standbys that
start cold with 12 images and a short queue: 17 and 19 per run against 26 and 42.

With 12 images and 4 jobs per user, no policy reached 85%. The 500 image slots cannot keep 64 hosts warm for each of 12 indexes.
