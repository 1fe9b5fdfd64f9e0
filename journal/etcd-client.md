# The etcd client

Debian has no C++ client, so `proto/etcd.proto` declares the eight methods that are needed. Field
numbers, error codes and the behaviour below were checked against etcd's source at v3.4.23.

## Watch first, then read

The usual pattern reads a prefix and then watches from the read's revision. If any key has changed in
between, etcd treats the watch as unsynced, and `syncWatchersLoop` serves those every 100 ms
(`mvcc/watchable_store.go`). In a busy pool that would delay most forks' first events.

A watch therefore starts at the member's current revision, the snapshot is read after it, and events
at or below the snapshot's revision are dropped. A reconnection does the same, so compaction cannot
break a watch and there is no resume logic. The price is one snapshot per watch and reconnection.

## Events in a large fork

Each of N members watches all N member keys, and each event rebuilt an N-member state. A profile of
64-clone forks on 200 hosts put 55% of the gRPC threads' time in those copies. Two changes went in
together, and were not measured apart: watched states omit the paging samples, and after each callback
further events accumulate for 100 times its duration, at most 100 ms. A lone event is still delivered at
once. etcd still sends N² events for each round of writes.

## Unknown outcomes

A try that times out may still be applied, so its retry can fail its own comparison. Reporting that as
a conflict would make a coordinator abort a fork that it had committed. The failure branch of each
transaction reads the key: the same bytes mean success, other bytes after a retry mean "unknown", and
only an unchanged key or a first try means "no effect". `LosesAndRepeatsNoUpdateWhileMembersPause`
pauses each member in turn under concurrent updates.

## Lease renewals

With 1,000 idle daemons each etcd member used 76% of a core. Each renewal opened a stream to a random
member, and a follower forwards each one to the leader as an HTTP request. Renewals now use one stream
to the leader. Percent of a core, 150 idle daemons, alternating runs on a loaded machine:

| | Leader | Followers | Daemon, median |
|---|---|---|---|
| A new stream to any member | 25.9, 20.8, 22.8 | 13.1–18.3 | 0.28, 0.23, 0.24 |
| One stream to the leader | 25.7, 22.3, 27.6 | 4.9–6.5 | 0.21, 0.19, 0.21 |

The total fell by a third, but the leader's share did not fall, which was the hope. Renewals at the
leader remain the load that grows with the pool: 90–110% of a core with 1,000 daemons. The interval
then went from 0.75 s, as in the table, to 1 s.

Other calls stay spread over the members, because watch fan-out would otherwise land on the leader
too. Renewals had been the way to notice a paused member, so a watch that is quiet for 1 s now probes
its member with a read.

## A resumed leader revokes live leases

Each of three members was paused for 5 s in turn, twice, with six daemons running. One of those six
resumptions cost five daemons their leases, although they had been renewing at the new leader all
along. The likely cause is that the old leader's timers expire before it learns of the new term. So an
expired lease does not prove that a host is down. Daemons register again within 1 s, the coordinator
probes a host before it gives up its clone, and the janitor waits 10 s.

## The host list

A coordinator reads the whole list at its first fork. Each record carried 1.7 KB of CPU features, 1.7 MB
for 1,000 hosts, and reservation took 330–420 ms there against 105 ms with 200 hosts. Platforms are now
stored once under their digest. The watch on the list ends 60 s after its last use, so a lease that
expires is reported to the current coordinators and not to every daemon.

## Text from guests

A proto3 `string` with invalid UTF-8 serializes but does not parse. One program name in Latin-1 would
have made its fork's record, and every listing, unreadable. Such fields are `bytes`.

## The idle leader

The leader used 84% of a core for 1,000 renewals per second, which is far more than a renewal needs.
Percent of a core with 200 idle daemons, one run each on a busy machine:

| Variant | Leader |
|---|---|
| As before | 24, 28 |
| `GOMAXPROCS` 2 or 4, on the guess that idle Go threads spin | 26, 26 |
| No gRPC bandwidth probe, which sent a ping after each response | 17 |
| Renewals at multiples of 100 ms on the wall clock | 16 |
| Both, at multiples of 250 ms (200 ms was chosen) | 11 |

The probe of a quiet watch is now a serializable read, and an update of a member first tries its write
on the values that the host already has, which saves the read.
