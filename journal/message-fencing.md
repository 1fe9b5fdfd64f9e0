# Fencing the messages of superseded attempts

The API promises that messages of a superseded attempt are dropped. The promise checker found a
violation on 70 machines: after a partition, attempt 1 of clone 8 sent five messages 3.7 s after its
successor had started, and a clone on the same side received them. Both daemons fenced by their own
view of the records, and neither view could advance. No result was affected, because commits are
fenced in etcd. A parent on the minority side could have received such a message too.

| Option | Outcome |
|---|---|
| Document that fencing starts once either host has learned of the restart | Rejected: it weakens the promise |
| The sender waits while its host has no lease | Rejected: after an election, a clone can be restarted while its host's lease is still valid |
| The sender reads its own record before each send | Exact, but a clone that reports progress would stop computing whenever etcd has no quorum |
| The same with the read valid for 250 ms, and each restart delayed by as much | Fewer reads, but it relies on clock rates and slows restarts |
| The receiver reads the source's record, starting after the message arrived | Chosen |

If that read shows the sender's attempt, no successor was committed when the message was sent, and a
successor starts only after its commit. One read covers all queued messages of a source, so a receiver
that falls behind needs fewer. The parent reads all members at once: `flockfork map` takes every request
for input through one loop, and a read for each would cap it at 1 MiB per etcd round trip. Messages of the parent, and of an attempt known to be final, need none.

A host cannot tell a lost quorum from a partition, so exact fencing and receipt without etcd exclude
each other. Senders continue until the mailbox is full.

## The cost of the read

`map` took 79 s before this change and 92 s after it, in single runs. To isolate the read, one daemon skipped it
in every second job: 64 clones on two-core machines, 1.5 GB streamed to `wc -l`, so about 1,500 messages.

| The read | Job, s | CPU time of the parent's daemon, s |
|---|---|---|
| Made | 10.5, 10.6, 11.7 | 7.1, 7.4, 8.5 |
| Skipped | 10.0, 11.4, 11.1 | 6.7, 7.9, 7.9 |

The difference is below the noise, so the read does not explain the 92 s. Eight streams overlap, and the
parent's link and cores limit them.
