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

`CheckStartBesideUnreportedMembers` let two members of three be upgraded together beside one of 0.4.0, which sends no reports. It is deleted. One at a
time and all together still work.
