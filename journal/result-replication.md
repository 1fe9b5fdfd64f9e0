# Result replication

A slice's SAM is 1.4 GB, may arrive on a pipe, and must be on two disks before the commit returns.

## Shape of the write

| Option | Why not |
|---|---|
| Write locally, then copy | The two times add up, and a full local disk fails the commit |
| Stream to both, and fail if either does | A pipe cannot be read again, so one host's death would cost the whole slice |
| Stream to both; if one fails, continue, and then let a third host copy from the other (chosen) | |

The copy is the same call that the janitor and the disk audit use. A replica's name contains its digest,
so a fenced attempt cannot overwrite the committed result, and a host with an old disk cannot serve an
uncommitted one.

## Checksums

SHA-256 runs at 1.1 GB/s per core here, and a digest of the whole file cannot verify a range.
Each 64 KiB block has a CRC-64 instead, about 1% of the daemons' time in a profile, and the digest
covers the CRCs. Two replicas that are corrupt in different chunks still yield the result.

## Finding lost replicas

Scanning the ledger whenever a host fails reads 64 records for every retained fork. One index key per
replica, under the host's name, makes that one range read, and lets a wiped host repair itself. It costs
two more keys in each commit's transaction.

The first design deleted any directory whose fork etcd did not know. That would have erased every
result when a daemon met an empty or foreign etcd. The pool ID and the quarantine directory prevent it.

## Speed

`bench/result_benchmark.py`, two clones with 512 MiB each, on a 32-core machine at load averages of 56
to 82. Seconds, three alternating runs:

| Link, data | Commit | Wire time | Download of both | Wire time |
|---|---|---|---|---|
| 1 Gbit/s, random | 4.58, 4.46, 4.41 | 4.29 | 8.85, 8.87, 8.99 | 8.59 |
| 1 Gbit/s, random bases | 4.67, 3.64, 5.02 | 4.29 | 4.30, 4.12, 3.97 | 8.59 |
| No cap, random | 2.66, 1.85, 2.21 | | 2.22, 1.14, 2.03 | |

Writing and fsyncing the same four replicas' bytes from one thread took 0.9 to 2.6 s.

At first, chunks were compressed with zstd level 1 only while sends blocked, and stored as they were.
That halved a download, where several hosts compress for one link. It gave a commit nothing: one busy
core compresses random bases no faster than the link carries them.

Without a cap, half of the daemons' processor time was the kernel clearing new pages. Sending each chunk
to the command without two intermediate copies took a 610 MB read from 3.0–3.3 s to 1.5–1.9 s.

## Storing chunks compressed

[map-merge.md](map-merge.md) gives the reason. A table at the end of the file locates the chunks. A file
without a compressed chunk needs none and has the first format, so one reader serves both. The digest
still covers the decoded bytes, so a repair can copy an old replica into the new format.

The cost is that every commit now waits for the compressor. Two results of random bases, the hardest
case, on cores that other jobs shared; seconds, alternating with the first release:

| Version | Link | Commit, first release | Commit | Download, first release | Download |
|---|---|---|---|---|---|
| Level 3, 512 MiB | No cap | 11.6, 7.6 | 11.2, 12.5 | 3.9, 5.3 | 2.6, 2.2 |
| | 1 Gbit/s | 10.3, 4.9 | 7.3, 11.8 | 5.3, 4.3 | 2.9, 3.2 |
| Level 1, 256 MiB | No cap | 1.7, 3.1, 1.2 | 4.5, 2.8, 3.6 | 0.9, 1.7, 1.0 | 0.7, 0.9, 0.7 |
| | 1 Gbit/s | 2.0, 3.0, 2.3 | 4.5, 3.7, 2.4 | 2.0, 2.2, 2.1 | 1.5, 1.5, 1.5 |
| Level 1 on four threads, 256 MiB (chosen) | No cap | 5.2, 2.7, 1.2 | 4.2, 1.2, 1.9 | 2.0, 1.0, 1.2 | 1.5, 0.7, 0.7 |
| | 1 Gbit/s | 3.4, 1.9, 5.0 | 1.2, 1.7, 4.6 | 2.1, 2.2, 2.3 | 1.5, 1.5, 1.6 |

A read of a few bytes now decodes a whole chunk, which takes about 1 ms.

## Memory

The daemon's own buffers are a few MiB per stream. gRPC's receive window adds up to 32 MiB per stream when
the sender is faster than the disk. One run peaked at 226 MiB, and a coordinator that had run 250 forks
stayed at 78 MiB when idle despite `malloc_trim`, which does not release the top of any arena but the
first. Each burst of server threads had created more arenas.

| Setting, one run each | Idle after 250 forks | During them |
|---|---|---|
| glibc's defaults | 78 MiB | 95 MiB |
| Trim threshold 256 KiB, mmap threshold 4 MiB | 38 MiB | 51 MiB |
| Four arenas (chosen: a low trim threshold makes each 1 MiB buffer fault again) | 33 MiB | 54 MiB |
