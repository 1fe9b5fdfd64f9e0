# Limits on the memory and disk that guests use through a daemon

## Memory

Unread messages of 12 clones grew a daemon to 3 GiB under `memory_limit_mib=1024`. Mailboxes were
only one of four sources. Blocked sends and reads of results each held 16 MiB per calling thread, and
gRPC held several copies of each message that arrived.

| Option | Assessment |
|---|---|
| Reserve each mailbox's capacity at admission | 256 MiB per member, which few use. Not built |
| One budget per host, or per user, that blocks senders | One fork's unread messages would deadlock another that sends, waits at a barrier and then receives. Not built |
| One budget per host, with overflow into a file | Chosen. Another fork changes only the speed. Headers go into the file too, since 256 MiB of empty messages are 4.8 million |

Transfers cannot overflow, so a message above 64 KiB stays in the guest's socket until a probe has
reserved memory at its recipient. Each member can always have one transfer in each direction and one
read. Overflow stops 1 GiB above `min_free_disk_mib`, since a sender can wait and a commit cannot.

Peak resident MiB of the parent's daemon, with the cases of `tests/pool/test_daemon_memory.py` and
`memory_limit_mib=256`, were 460 for three full mailboxes, 425 for 12 senders at once and 572 for 32
threads. All are now below 256. Twelve forks with 240 MiB unread each peak at 232 MiB under a limit of
1,024.

Milliseconds per `send_message` from Python in three alternating runs, on a local pool of two hosts
that shared 32 cores with a load average of 50:

| Size | 0.3.0 | With the probe |
|---|---|---|
| 1 KiB | 3.1, 1.6, 1.3 | 2.3, 1.4, 1.0 |
| 128 KiB | 4.6, 2.1, 2.5 | 4.9, 3.9, 3.1 |
| 16 MiB | 138, 113, 125 | 141, 126, 115 |

## Disk

`min_free_disk_mib` used to refuse only new clones, and a 12 MiB result left 4 MiB of a 16 MiB disk
under a limit of 8. A result's size is unknown until it ends, so nothing can be reserved: each chunk
checks the limit, and counts the chunks that other threads are writing.

Python's `map` could have freed its results in a `finally` block, but that misses a parent that is
killed and a clone that commits later. A fork flag left it to the parent's daemon, until `map` moved to
[tasks](python-map-tasks.md), which store no results.
