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

A restored member has forgotten votes and entries too, but its directory looks like that of a member
that was merely down.

| Option | Outcome |
|---|---|
| Replace the member at every start | Rejected: a rolling restart would then depend on the other two members for longer, and discard good data each time |
| A start counter that the peers remember | Rejected: a backup taken and restored between two starts has the current count |
| Replace it if its directory is a copy, or its log is older than 60 s | Chosen. A file restore changes the inode and creation time, and a disk snapshot keeps the old write times |

Old data is still used when the others have no quorum, or a pool could not start after a power cut. So
that case, and the restore of a whole cluster, are left to the daemons. A linearizable response below a
revision that the daemon has seen proves a rollback. The daemon exits, and at its next start gives the
pool a new ID, which makes every host quarantine what the ledger does not know. Before this, the disk
audit took those forks for removed ones and deleted their results.

The remaining gap: daemons that were all stopped know only the revision that they saved, up to 16 s
earlier, and the restored cluster may pass it before the first of them starts.
