# Deciding that a clone's host is lost

## Problem

The first rule was: the host's lease has expired, and then one probe gets no answer in 0.5 s. It failed
in both directions.

- **Too slow.** 2 of 13 restarts on separate machines took 5.3 s and about 9 s while a second host was
  down. The steps were serial: lease, probe, a blocking search for a standby that asked a dead host for
  0.5 s, a reservation on a dead host. And a new etcd leader restarts every lease, so a host that dies
  together with the leader keeps its lease for an election plus 4 s.
- **Too eager.** On a saturated machine leases expire together, and a healthy host needs more than
  0.5 s to answer.

## Options

| Option | Outcome |
|---|---|
| A shorter lease | Not built. etcd's minimum is 2 s, renewals are already its main load, and it helps neither case |
| Heartbeats alone | Not built. A coordinator that is cut off from its clones, but not from etcd, would restart all of them |
| Lease and heartbeat, both required | Chosen. The silence accumulates while the lease runs out, so it can be longer and still adds nothing |

The silence timeout is four times the median answer latency, at least 1 s. For a short time after an
election the lease is no evidence, and three times that silence decides alone. The search for a standby
became asynchronous.

`bench/restart_latency.py`, seconds until the clone answers from another host, on a busy machine:

| Lost together with the clone's host | Before | After |
|---|---|---|
| Nothing | 3.1, 3.1, 3.2 | 3.0, 2.6, 2.8 |
| An idle host | 3.4, 3.5, 2.7 | 2.7, 3.1, 2.6 |
| The standby | 3.9, 4.4, 3.5 | 2.8, 2.9, 2.9 |
| etcd's leader | 6.5, 5.4, 5.9 | 3.9, 3.6, 3.8 |

## The heartbeat replaced the watches

Each host used to watch all keys of its fork. A clone writes its key at the commit and at the exit, and
the parent once more when it has read the result: 192 writes times 65 watchers for 64 clones.

| Variant, 200 hosts, CPU seconds per 64-clone fork | etcd | gRPC threads of all daemons |
|---|---|---|
| Every host watches every member | 2.4 | 4.3 |
| Each host watches the record, the coordinator key and its own member; changes of others come with the heartbeat | 2.5 | 4.0 |
| No watch; the heartbeat carries all changes. Also: collected results in one write, no session tickets, no bandwidth probes, batched renewals | 1.0 | 2.6 |

The second row was a wrong guess, and it was measured with a 1 MiB image on a busier machine. Three
watches per host still cost etcd 1,370 messages per fork for creation, cancellation and events, and a
message to a process that has gone to sleep costs far more than one in a burst. The third variant also
needs less code, because the view is always complete at one revision. The changes in the last row were
not measured apart, except those in `etcd-client.md`.

A host falls back to the watch after 2.5 s without a heartbeat from a coordinator that holds its lease.
Without the last condition, a coordinator that is cut off from etcd would keep every host from noticing
that the fork needs a new one.

## Losing the coordinator too

On separate machines one restart took 7.8 s when the coordinator's host paused after the clone's, and
restarts after partitions took up to 7.5 s. `bench/restart_latency.py` reproduced both. The steps were
serial: the coordinator's lease had to expire, which an election in etcd postpones by 4 s; and the successor
then needed its own second of silence from the clone's host.

| Option | Outcome |
|---|---|
| Every clone's host takes over after a silence of the heartbeats | Not built. One host that cannot reach the coordinator would depose it again and again, and without a memory server a restart has no pages anyway |
| A shorter silence for hosts without a lease | Not built. It restarts healthy clones when leases expire together |
| The other memory server probes the coordinator, and after 0.5 s of silence also the clones' hosts | Chosen. It takes over after 1.5 s and hands the silences to its monitor. It costs one connection and five calls per second per fork |

Eight trials each on a busy machine, seconds from the loss of the clone's host until the clone is restored:

| Also lost | Before | After |
|---|---|---|
| The coordinator | 3.4 to 4.6 | 2.4 to 3.4 |
| The coordinator, 2 s later | 5.6 to 6.6 | 3.8 to 4.0 |
| The coordinator, etcd's leader and two idle hosts | 6.2 to 7.1 | 3.7 to 4.6 |

The first version let a server take over when the only placed clone was silent too. In the test, the server
that was cut off took the fork back that way and restarted a healthy clone. Half of the clones' hosts, and at
least one, must now answer; a fork of one clone falls back to the lease. A probe that had just begun also counted as
answered at first, so on machines that were out of memory a stalled server deposed a healthy coordinator.

A coordinator that stops in the last 0.3 s before the slowest lease expires still gives up to 5.3 s.

## Many restarts at once

Cutting off 112 of 1,024 daemons on 64 machines restarted about 130 clones of 21 forks, after 3.2 to 8.1 s. The
leases expired after 3.0 to 4.3 s. Each coordinator then worked in serial rounds of up to 3 s, because a restore
faulted on its first pages behind the bulk data of the earlier restarts; and it wrote each record by itself, at up
to 0.1 s per write. Restarts now carry the resume pages, and the writes are concurrent.

The resume pages alone, with 20 of 150 local hosts cut off and links of 300 Mbit/s, three runs each: from the fence
to the restored clone, a median of 0.56, 0.77 and 0.35 s became 0.19, 0.56 and 0.34 s, and the worst of 0.62, 0.85
and 1.11 s became 0.24, 0.60 and 0.51 s. Asking spares from the start was not built: the first host to answer would
replace the warmest.

With both changes, the same partition on 64 machines restarted 113 clones after 2.8 to 6.1 s, with a median of 5.0 s.
The last leases expired after 4.3 s: the TTL, etcd's expiry interval of 0.5 s, and the time that the partition took
to apply, which was not measured apart. What remains after that is one round of 0.4 to 1.8 s. In it, 16 coordinators
ask the same few idle hosts, because restarts are not in the counts that placement reads; some hosts reached
`max_clone_count` that way.
