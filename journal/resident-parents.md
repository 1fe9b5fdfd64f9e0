# Names of resident parents

Loading the 3 GB index took 15 s of every job, which is far more than a small sample's alignment. A job on any host
has to find a loaded process by name. The name must be free at once when the parent dies, and must survive a restart
of its daemon and an expired lease. The options were weighed, not built; [map-on-tasks.md](map-on-tasks.md) has the
latency, of which a lookup and a call take under 10 ms.

## Who knows that a parent exists

| Option | Verdict |
|---|---|
| A key on the host's lease | Every restart and every stall of etcd deletes the names of healthy parents. Jobs fail, and another `serve` can take the name |
| A lease for each parent | The same, with more renewals. A dead parent's name is free only after the expiry |
| The key is a hint, and the host is asked | Chosen. The open connection of `serve` is the truth, and a 5-minute lease only collects garbage |

A new claim takes a name if the holder's host denies the parent, or neither answers nor holds a lease. A host that
returns checks its names when its lease ID changes. Calls carry a random parent ID, so a displaced parent gets none.
A restarted daemon would deny a parent that has not reconnected yet, so it delays that answer for its first 1.5 s.

The daemons relay opaque calls. Each call hands `serve` a socket for the answer, whose closure is the cancellation,
so the connection needs no call IDs.

## Changed files

| Option | Verdict |
|---|---|
| Open and mapped files at the fork point | Misses an index that has been read and closed |
| Files named in the arguments | Misses prefixes and directories, as of bwa, bowtie2 and STAR |
| fanotify or seccomp | The first needs root. The second would make the parent a confined process |
| The shim logs each open, in all processes | Chosen. Misses statically linked helpers |
| Content digests | Reads 3 GB for each job |

A version is the inode, size and change time, taken before the open. The modification time would miss `cp -p`.
The path keeps its symbolic links, so that moving `current` to another index counts.

## Progress and timelines

Asking the submitting host fails once it is down, and a file on its disk would need the audit and retention. So both
are etcd keys that nobody watches, deleted with the fork: progress once per second, and the timeline every 5 s. Merging
consecutive runs keeps 200,000 runs on 256 hosts below 80 KiB. Lost and repeated runs have a limit of their own, so
that ordinary ones cannot crowd them out.
