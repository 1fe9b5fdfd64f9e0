# The supervisor of an etcd member is a program of its own

`flockfork store run` was part of the command that every user runs. So that command linked a parser of etcd's log files, and nothing
checked that the installed etcd writes the format that the parser reads.

`flockfork-store` now has `init`, `confirm` and `run`, and each first checks that etcd and etcdctl are 3.4.23 or a later 3.4 release. Only 3.4.23 is
tested. `flockfork store` executes it, so operators' scripts and copies of the earlier unit keep working.

| The reports between members | Outcome |
|---|---|
| The project's own HTTP/1.0 client and server | Deleted. It had no limit on a request's size |
| gRPC | Rejected: the supervisor forks its log monitor after it has served requests, and needs an HTTP client for etcd's `/debug/vars` and `/metrics` anyway |
| Debian's cpp-httplib | Chosen |

The library differs from the former code in two ways that matter:

- Stopping its server shuts the listening socket down. The first version let the log monitor bind the port again. Requests in between were refused, and
  in a test one member missed the start of its new cluster. The server now runs on a socket that the supervisor owns, and the monitor inherits.
- It answers with HTTP/1.1, which the client of 0.5.0 refuses. Reports are read only without a quorum, so this delays a member of 0.5.0 until a quorum
  forms or it is upgraded.

## Upgrades

Three members on a local pool, starting from an installation of 0.5.0. Each order ran six times, three of them with an emptied runtime directory, as after a
boot. The time runs from a step's restart until all members have answered a read. Every run kept the last write and the members' IDs.

| Order | Duration of a step |
|---|---|
| One at a time | 0.5 to 2.0 s |
| Two, then one | 0.5 to 2.1 s, and once 5.5 s |
| One, then two | 0.6 to 2.1 s |
| All together | 1.3 to 1.8 s |

Two mixed clusters form no quorum until the remaining members are upgraded:

| Case | Cause | Rejected fix |
|---|---|---|
| Two members restart together beside one of 0.4.0 | The quorum is gone, 0.4.0 has left no position file that shows a log to be current, and the third member sends no report | Restoring `CheckStartBesideUnreportedMembers` of 0.5.0: a second start policy that only 0.4.0 needs |
| All members boot while only one is upgraded from 0.5.0 | The other two cannot read its report | Answering with HTTP/1.0 and the deleted field `member_count`, which only 0.5.0 needs |

In the second case, three of three runs had no quorum after 30 s, and had one 1.7 to 2.4 s after the upgrade of the others. With two upgraded members, the quorum formed
in 1.6 to 2.5 s. `test_two_upgraded_members_wait_for_the_upgrade_of_a_member_of_0_4_0` covers the first case. The changelog states the order and the remedy.
