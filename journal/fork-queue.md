# A queue for a full pool

## Problem

A fork that found too few hosts returned them and retried after a random delay. 13 to 20 of a burst of 50 jobs
failed with `EAGAIN`, and an 8-clone fork starved for 80 s while 1,100 one-clone forks passed it.

## Who evaluates the order

The first three options were rejected on estimates, and not built.

| Option | Verdict |
|---|---|
| Every daemon with a waiter watches all records and decides for itself | 1,000 waiting daemons would each get the 10,000 writes of 1,000 jobs. Their views also differ, so they would take the same hosts |
| The daemon of the oldest entry decides | Each admission hands over, and each handover reads the whole queue and host list |
| A queue on each host | A wide fork waits while it holds hosts, and shares of the pool are unknown |
| One waiting daemon holds a key and writes grants | Chosen. Linear work, and no state that a successor needs. Its loss stops admissions for one lease |

The evaluator reads member records instead of `active-forks`, which lists a clone's first host until its whole fork
ends. That shows exits, restarts and lost clones without a further write. One watch covers records and entries, so a
commit is always seen before the removal of its grant.

## Policy

Aging by time was rejected: under a backlog every fork is old, and the order becomes FIFO. Counting the bypasses
of every fork has the same effect, so only a user's oldest forks count.

In `queue_policy_test.cc` (50 hosts, 4 users, widths up to 16, three seeds), forks of fixed width used 91 to 94% of the
hosts. A job's clones exit over some hundred milliseconds, and each freed host would start another one-host job
before the first asks to grow. The rest of a partial grant therefore keeps its rank for 600 ms.

## Bursts

100 local daemons with one clone each, on a 32-core machine that was also compiling (load 50 to 100). Each job forks two
clones of 2 s (`tests/guests/queued_fork.c`). Single runs; no job failed.

| Jobs | Version | Duration | Floor | Failed starts | Longest start, of 200 sampled |
|---|---|---|---|---|---|
| 1,000, from all hosts | A direct round ends after 18 refusals | 45 s | 40 s | 37 | 3.7 s |
| 250, from all hosts | The same | 14 s, 18 s | 10 s | 36, 79 | 3.9 s, 6.5 s |
| 250, from all hosts | It ends after 3 refusals, and yields to a queue that has formed meanwhile | 12 s | 10 s | 1 | 0.6 s |
| 1,000 elastic, from one host | The same | 110 s | 40 s | 14 | 1.2 s |
| 1,000 elastic, from one host | With the two changes below | 58 s | 40 s | 25 | 1.1 s |

The guess for the failed starts was that a host records an exit just before it frees the capacity. The cause was
forks that had begun before the queue formed: they held one host while they opened connections to full ones.

A job costs about 10 writes. etcd's CPU time per job was 100 ms with 250 jobs and 84 ms with 1,000, idle load included.
A separate index for queued forks, which placement does not read, made no measurable difference at that size.

With all jobs on one host, that daemon used 293 CPU-seconds. Each queued elastic fork has two watches, and the watcher
copied its table of watches for each event. Without that copy, and with a check of each waiting fork every 250 ms instead
of 100 ms, it used 142 s. The two changes were not measured separately. Each such fork still has about four threads, most of which
wake several times per second.

## Drains

Placement made a second, linearizable read on a thread of its own to see drains. A drain now rewrites one key, and
one linearizable transaction reads that key, the queue's length and the load. Placement took 3.2 to 4.6 ms against 2.1 to 2.5 ms
with the serializable read of 0.3.0; it overlaps a capture of 17 ms or more.

## Dead hosts

With the first host of the ranking cut off just before the call, elastic forks started in 434 to 457 ms (1 clone), 105 to 173 ms
(4 clones) and 417 to 426 ms (all 8 hosts, so no spare).
