# The roles of a fork on one host

## Problem

`ForkParticipant` held one mutex across cache eviction, the `fallocate` of a standby's disk copy and the join of the
thread that fills that copy. `ForkTable::JoinFork` took that mutex under the table's own, and the etcd watcher took
it in each callback. One fork could therefore stall every control call and watch of its host. This was found by
reading. `SlowStandbyTest` blocks the eviction or the group update, and its heartbeats then did not return in 60 s.

## Options

| Option | Verdict |
|---|---|
| Release the mutex around each slow call | Not built. Each site must recheck the state of every other role afterwards, and the next slow call brings the stall back |
| A queue and a thread for each role, which also runs its control calls | Not built. It adds two thread switches to each call of a start, and a cancellation would queue behind the restore that it must end |
| A class for each role. Calls run on the caller's thread; timers and reactions to the records run on the role's | Chosen |

The cost is three more mostly idle threads for each fork on a clone's host.

## What the one mutex had guaranteed

- Page groups were applied in order of arrival. The image's thread now drops a pending state when a call brings a
  group, or a restart could be left with a group that names only a lost server.
- A disk copy and the standby flag changed together. A group update between the two would create a copy in memory
  or discard the one on disk, so both are under the image's lock.
- A clone's first call found its member. The attempt is now listed before its release.

Fencing iterates under the set's lock. A copied list could make the etcd watcher an attempt's last owner, and that
destructor waits for processes.

## Remaining waits

Eviction runs under `Admission`'s mutex, so it still delays other forks' reservations. With several processes of one
generation, a served-file read of a killed process is cancelled only when the last of them has ended; until then,
destroying that process waits for the pages or the source timeout.
