# Telling an exited daemon from an expired lease

## Problem

The host directory answered only whether a host was down. A paused host, a crashed daemon and `systemctl restart`
all looked alike, with two effects.

- A rolling restart of daemons, 2 s apart, used up a clone's three attempts, each with "its lease expired".
- The only memory server stayed listed after its daemon had restarted, because it might have been paused.
  Its clones waited the whole `source_timeout_seconds`.

## Recording a shutdown

| Option | Outcome |
|---|---|
| The daemon ends its own attempts in etcd before it exits | Not built. It misses a clone that is restored and is assigned after the exit, needs one write per clone, and says nothing about a memory server |
| A flag in the host's record | Not built. The next incarnation overwrites it, possibly before a new coordinator has read it |
| No lost host counts as an attempt | Not built. A clone that crashes its host would visit every host |
| One key per incarnation, under the directory's watch, with a lease of 10 minutes | Chosen |

The key is written before the lease is revoked, so no view shows the host as down without it. A restarted daemon
used to refuse calls for its predecessor with `NOT_FOUND`, which ends an attempt at once. That answer can arrive
before a new coordinator has read the directory, so it is now `FAILED_PRECONDITION`, and the directory decides.
If etcd does not take the key within 3 s, the shutdown counts as a crash.

Attempt numbers still increase, because they fence. `max_attempts = 1` is exempt: it is the only way for a program
with side effects to say that no clone may start twice. The limit of 100 attempts bounds the member record.

## A lost source

| Option | Outcome |
|---|---|
| The coordinator fails all running clones | Not built. Clones that have their pages can finish |
| Each host watches the directory | Not built. Heartbeats exist to spare etcd those watches |
| The next fault fails at once | Not built. A sibling may hold the page |
| The coordinator records the loss, and hosts shorten their source timeout to 8 s | Chosen |

A fault asks siblings after at most 1.5 s, and then 16 of them at least every 200 ms, so 8 s covers two passes over
256. The loss is withdrawn if a standby completes its copy from the clones' hosts. Restarts whose restores time out
get the same limit; those that wait for capacity keep `restart_timeout_seconds`.

A host that loses power and stays off cannot be told from a partitioned one, so its clones still wait the whole
timeout. So do those whose server is replaced by a daemon of the same name at another address.
