# When an etcd member may start

0.4.0 took the inode of `etcd/` and the log's timestamps for the age of the data. Testers showed eight ways
past them (`journal/bugs/member_*`, `old_*`). No property of the data can work: a member with a disk of time
T, beside one that has been down since T, looks exactly like two current members. So the evidence has to
come from outside the data.

## The three kinds of evidence

1. **A quorum of the others.** The launcher commits an entry through the leader while its own etcd is
   stopped. A majority without this member then has every committed entry, and every later election
   includes one of that majority, so what the member has forgotten no longer matters. A linearizable read
   would not do: it proves that a majority answers, not that it has the log. If the leader's `match` index
   (in `/debug/vars`) is beyond the member's log, etcd would panic, so the member is replaced.
2. **A record in the runtime directory.** A child of etcd follows the write-ahead log, and stores its position
   with the boot ID. A log that reaches it is current. The record is exact when etcd stops or crashes.
   If the child is killed too, it can lag by the child's scheduling delay, because each write wakes it; a
   backup that lacks only those entries, restored without a boot, passes as current. A first version polled
   every 20 ms, which a script that commits and then kills could beat.
3. **The logs of all members.** If only a minority is old, the newest of all logs has every committed entry.
   Members with that log start, and fewer than a majority of the others, so that every electing majority has
   it. The rest use rule 1.

## Options

| Option | Outcome |
|---|---|
| More inode and time checks | Rejected: a disk snapshot keeps them all |
| Always wait for a quorum | Rejected: no pool would start after a power cut |
| Replace the member at every start | Rejected: between `member remove` and the new member's start, one more failure stops the cluster |
| Rules 1 and 3 only | Rejected: with one member down, every restart of another would need the operator |
| A running peer vouches for a member | Rejected: the peer may have been cut off while the other two committed |
| Start with a majority after a timeout | Rejected: it only moves the loss to a slower boot |
| Compare on the peer port | Rejected: etcd owns it once it runs, and serves no status before its first quorum |

## A restore makes a new cluster

Revisions cannot show a restore to a daemon that was cut off until they had passed its own. The cluster ID is
in every response, so `store init` now leads to a new one: each member contributes a random number to the
cluster token, and all restore the same snapshot. That also makes a member with data of the former cluster
recognizable, and lets one backup or one surviving member suffice.

The database file lags the log by up to 100 ms, and `--force-new-cluster` drops the entries after the
recorded commit index, which lags by one write. So `store init` marks all entries of a copy as committed,
and has a private etcd apply them. Starting one member alone and adding the others was rejected: it serves
commits from one disk, and stops for good if the second member fails while it joins.

## Costs

- After a boot without a quorum, a member waits for all others or for `flockfork store confirm`. 0.4.0
  started with any majority.
- Founding and restoring need every member of `etcd_endpoints`.
- TCP port 2381 between the members, and one more small process on each.
- The launcher reads etcd's log format and `/debug/vars`, checked against the source of 3.4.23.
- `--strict-reconfig-check` is off, so etcd no longer refuses an operator's unsafe `member add` or `remove`.
