# The coordinator as state machines

## Problem

One thread sent the heartbeats, and also waited for restores (3 s per round), for etcd (3 s per write) and for
the ranking of hosts. A clone's host starts an etcd watch after 2.5 s without a heartbeat, so one slow restart
made every host of the fork watch etcd, and delayed kills and the detection of further losses. The timeouts
could be tested only on a real pool.

## Options

| Option | Outcome |
|---|---|
| A second thread for heartbeats | Not built. The monitor's state would need a lock, a second loss would still wait for the first restart, and nothing would become testable |
| An asynchronous etcd client, and restores on the coordinator's completion queue | Not built. The client's failover between members would have to be written again, for a few writes per fork |
| State machines that only start operations; a worker thread for each operation that blocks | Chosen |

The driver waits on gRPC's completion queue, and other threads wake it with a `grpc::Alarm`. Responses used to be
collected at the next step, so the measured latency of a heartbeat included up to 200 ms of waiting.

## What the blocking code did implicitly

Making each wait asynchronous would have lost five orderings. They were found by reading, and each is now a
condition with a unit test.

| Condition | Without it |
|---|---|
| A restart round starts only when no write is pending | The first of 40 lost clones gets a round of its own, and the others wait for it |
| Writes of the fork record and of members never overlap | The coordinator aborts its own member writes, which are conditional on the record's revision |
| The record is not written while first releases are pending, for up to 1 s | `start_us` and the standby are sent to every host while clones still start |
| The search for a standby pauses during a restart round | Both rank the hosts alike and choose the same one |
| A killed attempt is not ended while its first release is pending | The record says that the clone has exited while it runs |

Log lines and metrics of writes come from the worker. The watch can report a takeover or a finished fork before
the write returns, and its callback is then dropped.

One behaviour changed on purpose. An assignment that a concurrent write of the fork record aborts is repeated
for 3 s. It used to cost the restored clone and another round.

## Measurements

Longest interval between control packets at a healthy clone's host, while the only spare host drops the calls
of a restart: 3.5, 3.5 and 3.5 s before; 1.2, 1.2 and 1.2 s after.

Start latency of 32 clones with a 1 MiB image, on two local pools of 35 hosts that forked alternately, 40 forks
per run. The machine had 32 cores and a load average of 57 to 73.

| Median, ms | Before | After |
|---|---|---|
| Call to last release | 74, 94, 82 | 74, 80, 79 |
| Commit to last release | 16, 21, 20 | 16, 20, 16 |

The mean difference of the 120 pairs is -5.7 ms with a standard error of 3.0 ms, and -0.9 ms with 0.9 ms after the
commit. Nine earlier runs of 20 forks, without a pause between forks, had suggested a loss: the new median was
higher in seven, by 1 to 19 ms, and lower in two. The time after the commit, which is the only part that changed,
was higher in four of them and lower in five. An idle machine was not available.
