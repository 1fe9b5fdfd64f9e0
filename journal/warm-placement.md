# Knowing which hosts are warm

Placement guessed warmth from a rendezvous hash. The guess is wrong after a restart, an eviction or a fork that
load has moved to other hosts, and a cold host then costs a transfer of the whole image.

| Option | Verdict |
|---|---|
| Ask the hosts during placement | Not built. It takes a call to each of 1,000 hosts, or else finds only those that the hash has chosen |
| Publish every generation in etcd | Not built. It adds 64 writes to each fork, and an event for each daemon that watches the host list |
| A key of its own for each host's images | Not built. A daemon that has been idle for a minute reads the host list for its next fork, and would read twice the keys |
| **Affinity keys and sizes in the host's record** | Chosen. About 17 bytes for each index, at most 16 of them, and no further request in a warm fork |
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

## Limit

The affinity key is the user, the program's name and its size to within a sixteenth, or 64 MiB. Two indexes of one
size look alike. That can cost a transfer, and never a wrong page.
