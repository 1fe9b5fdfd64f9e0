# The memory of 10,000 queued jobs

The target is 100 MB in all. [The first measurement](detached-jobs.md) gave 244 MB, nearly all in etcd. **The target is still missed.**

## Where it goes

Six daemons and three members of etcd 3.4.23, on four or five cores of a busy machine. Eight threads submitted 36 to 46 jobs a second, as
`bench/jobs/time_job_service.py backlog` does, but without its final listing. One run each, with `RssAnon` and `RssFile` from `/proc`, etcd's metrics, and its heap profile.

| Growth, MB | etcd, anonymous | etcd, mapped database | Daemons | In all | Live heap of one member, from 21 | etcd's CPU, s |
|---|---|---|---|---|---|---|
| Before | 146 | 58 | 10 | 214 | 40 | 391 |
| **The lease of an image pin is revoked with the pin** | 128 | 56 | 14 | 198 | 34 | 434 |
| And `GOGC=25` for etcd | 79 | 57 | 15 | 151 | 34 | 532 |

- A job is three keys with 946 bytes: its record (373), its spec (488) and its pin of the image (85). The database takes 1.9 kB for them, in each of three members.
- A submission wrote six revisions in four log entries. Half of the revisions are from the pin that `map` holds while it submits.
- That pin's lease stayed for its three minutes, at about 700 bytes in each member. The revocation is a fifth log entry, which the expiry otherwise writes later.
- The remaining 13 MB of a member's live heap are its index of keys and the last 5,000 to 15,000 log entries. Go lets a heap grow to twice its live
  size, including the 21 MB that an idle member has, so the resident growth is three times the live growth.

## The roofline

With a key in etcd for each job, three members need 3 × 9.5 MB for the bytes, about 3 × 5 MB for the index, and the scheduler 10 MB: **55 MB** without any
slack of the collector, the log or the B+ tree. The mapped databases and the scheduler take 70 MB as they are, so no setting of the heap reaches 100 MB.

## Options

| Option | Verdict |
|---|---|
| `GOGC=25` | Saves 47 MB for 22% more CPU in etcd, which is the limit of large pools. Not set. etcd inherits the variable from the process that starts it |
| A lower `--snapshot-count` | Not tried. etcd 3.4 always keeps 5,000 entries, and the log is about 4 MB of a member's live heap |
| Compaction | Already every 30 s. The database had no free pages, and 30,034 keys |
| Watches | Not the cause: the profile has none. Only the scheduler watches the records |
| Compressed records, or the spec in the record | Not built. It changes a stored format, and saves at most half of the 56 MB |
| Queued jobs in replicated segments, like the history | Not built. The only option that reaches the target, but each submission would need two `fsync` calls on other hosts |

## Also found

`ImageCatalog::ReadEntry` counts the pins of its image, and etcd 3.4 lists all keys of a range in order to count them. That was a third of the
serving member's allocations, and etcd's CPU time for a submission rose from 35 to 50 ms as the backlog grew. It is not fixed.
