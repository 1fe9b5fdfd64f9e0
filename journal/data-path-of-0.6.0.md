# Where the time of release 0.6.0 goes

These runs of `f9d0ebfd` are the starting point of the work on the data path and on cold hosts.

## Method

63 virtual machines with 4 cores ran the clones, and one with 8 submitted. MinIO ran with one parity shard on eight more with 4 cores, and each host used one of them.
The pool used the relay, without a cap on its links. The parent was a detached `minimap2 -t 4 -ax sr` with a 3 GB index, and the hosts were warm.
The job aligned 200 million reads, from two `gzip -1` files of 64 members (15.4 GB) in S3 to a sorted, indexed BAM (9.3 GB) in S3. A read costs 61 µs, and a real one about 280.

The limit F is the reads over the summed rates of plain minimap2: each host aligned one member, all at once, in 36 to 88 s. That gives **F = 53.3 s**. The tasks' own CPU time over the cores was 47 to 53 s.

**Three runs took 88.0, 94.4 and 109.1 s, or 1.65, 1.77 and 2.05 F.** The records of the third had the digest of the plain runs.

## The run of 94.4 s

Each row's shares are of the time between the 90% marks of the previous phase and its own. Network is the time of soft interrupts and of the machines' tunnel.

| Phase | Half of the hosts | 90% | Last | Tail | Computing | Network | Disk | Stolen | Idle | Cause of the wait, inferred from the traffic |
|---|---|---|---|---|---|---|---|---|---|---|
| First output | 4.3 | 6.5 | 8.6 | 2.1 | 9% | 2% | 0% | 4% | 85% | The first scans read 4.6 GB |
| Alignment | 76.3 | 78.7 | 80.1 | 1.4 | 74% | 1% | 0% | 2% | 22% | The hosts read 55 GB, which is 3.6 times the input |
| Merge and upload | 93.4 | 93.5 | 93.7 | 0.2 | 43% | 6% | 0% | 4% | 48% | Uploads start late, at 1.2 to 1.4 GB/s |

The median task took 5.3 s, and the 99th percentile 9.4 s. The last hosts had begun a task of full size late.

## Other jobs

Their outputs were not compared with plain runs, except where a row says so.

| Job | Seconds | Cause |
|---|---|---|
| The same, and one host loses power at 58 s | 83.0 | 49 tasks ran again, and the output's ETag was equal |
| From the submitter's files to SAM in a pipe | 104.8 | Input and output alternate, so the hosts idle for 52% |
| 2 million reads, which need 0.5 s | 3.5, 3.4 | The hosts idle for 76% |
| 2 million reads on cold hosts | 114.9 | The stored image left its source uncompressed, at 29 MiB/s |
