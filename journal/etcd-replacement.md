# Replacing an etcd member that has lost its disk

Raft is safe only if a member remembers its votes and acknowledged entries. With etcd's usual static
configuration (`--initial-cluster-state=new` in a file that never changes), a wiped member starts
under its old ID again. etcd refuses that if it can reach a peer that knows the member has started
before. But if two or three members are wiped together, they form an empty cluster with the old IDs,
and hosts would take the missing records to mean that their results may be deleted.

| Option | Outcome |
|---|---|
| Static flags, and a runbook for the operator | Rejected: unsafe in the case above, and `fault store0 wipe` must work unattended |
| Join as a learner, then promote | Not built. It needs a process that stays to promote. A new ID has never voted, so it is safe as a voter too, and with three members the quorum stays at two |
| A launcher that removes the old ID, adds a new one, and executes etcd | Chosen: `flockfork store run` |

An empty directory founds a cluster only if `flockfork store init` has put a marker there, and the
first start consumes the marker. So no configuration file can cause a second founding.

The launcher repeats list, remove and add until they succeed, which also covers a crash between the
steps. It uses `etcdctl`, so that the CLI needs no gRPC. etcd refuses to add a member until the others
have been connected for 5 s, so a wipe right after `local up` takes 5.2 s.

## Data from a backup

This section describes 0.4.0. [etcd-start-policy.md](etcd-start-policy.md) has what replaced it.

A restored member has forgotten votes and entries too, but its directory looks like that of a member
that was merely down.

| Option | Outcome |
|---|---|
| Replace the member at every start | Rejected: a rolling restart would then depend on the other two members for longer, and discard good data each time |
| A start counter that the peers remember | Rejected: a backup taken and restored between two starts has the current count |
| Replace it if its directory is a copy, or its log is older than 60 s | Chosen. A file restore changes the inode and creation time, and a disk snapshot keeps the old write times |

Old data is still used when the others have no quorum, or a pool could not start after a power cut. So
that case, and the restore of a whole cluster, are left to the daemons. A linearizable response below a
revision that the daemon has seen proves a rollback. The daemon then exits, which ends its clones.

## Absence is not evidence

The disk audit used to take a fork without a record for a removed one, and deleted its files. After a
restore that destroys confirmed results. The first remedy saved the known revision every 16 s, and gave
the pool a new ID when etcd was found below it; a host then quarantined what the ledger did not know.
That failed when all daemons were stopped and the backup was younger than the saved revision.

| Option | Outcome |
|---|---|
| Save the revision with every commit | Rejected. It costs an fsync, the second replica's host never learns that revision, and the restored cluster passes it as soon as enough other hosts have registered. No comparison of revisions can prove that two histories are the same |
| Each host writes a random token to etcd and to its disk | Rejected. It covers only what the host saw before its last token, and a host can stop between a commit and its next token |
| Quarantine every unknown file after each start of a daemon | Rejected. Each outage of 10 s would quarantine all of the host's replicas, since they have been moved |
| A tombstone for each replica | Rejected: 128 more keys per fork |
| Delete only on positive evidence, with one tombstone per removed fork | Chosen. It needs no detection, so the pool ID and the saved revision are gone |

The same reasoning found two more paths to the loss. A fork that was running at the time of the backup is
failed by the janitor and later removed, and the removal deleted whole directories; it now names the clones
that had a result. And a backup can list replicas that have since moved; a host now reads from a listed
replica before it deletes its unlisted copy.

At first, a replica whose clone was killed between the fsync and the commit stayed in the quarantine too,
so interrupting a job could leak disk space. Having the committer delete it would race with the second
host's rename. The clone's own host is the only one that could have confirmed a commit, so it now states in
its report of the exit that it did not. That is positive evidence, and costs no further write. The price that
remains is a replica whose host is lost during the commit of a clone's last attempt.
