# A tree for the start calls

## Problem

A 256-clone fork started in 2.8 to 6 times the time of a 64-clone fork; the target is 2. The coordinator
made three calls to each host, at about 0.2 ms each, and a TLS handshake of about 2 ms with each host
that it had not called in the last minute. In a pool of 1,000 hosts that is nearly every host.

## Options

| Option | Verdict |
|---|---|
| One call for reservation and restore | Not built. The reservations overlap the capture and open the connections, so it would save no time |
| A unary call to each forwarder | Not built. One slow host would hold back the outcomes of its whole group, and all would be replaced by spares |
| **A streaming call to each of about √(N/2) forwarders** | Chosen. The coordinator calls the forwarders' own hosts directly, which spares them a connection to themselves |
| Heartbeats through the tree too | Not built. A host's silence has to be its own, because it decides about restarts |

Groups follow a hash of the host names, so the three steps use the same connections whichever hosts were
replaced in between. The tree has no timeout of its own: when the recruiter finds a call slow, or a
release is 100 ms old, the coordinator repeats it directly. So hosts had to accept each call twice, and
reservation IDs had to increase, or a paused forwarder could replace a newer reservation on waking.

## Result

256 clones of a 64 MiB parent on 65 two-core machines with four daemons each. Start latency of each fork
in ms; the first opens the connections.

| Calls | First fork | Later forks |
|---|---|---|
| Direct | 565 | 567, 224, 208, 213 |
| Direct | 920 | 333, 312, 250, 247, 196 |
| Tree | 322 | 232, 218, 263, and later 289, 390, 416, 306 |
| Tree | 312 | 328, 607, 248, 187, 216 |

With 64 clones of a 4 GB parent on one machine each, the first fork took 179, 184 and 295 ms with the tree
against 208 and 249 ms, and the medians were 123, 128 and 187 against 134 and 113 ms.

The guess that the coordinator's calls were the root cause was wrong for open connections. The tree
delivers 256 restore calls to the median host 5 ms after the capture instead of 16 ms, and 256 releases in 7 ms
instead of 34, but each step ends with its slowest host, and the extra hop can be a slow host too. It is kept for
the first fork, which it halves. `start-latency.md` has the other causes. On a local pool the
coordinator is 4% of the CPU time of a start, so the tree changes nothing there.
