# The direct data path on separate machines

## Question

On one machine the hosts share their cores, their disk and the page cache, so a local pool cannot show whether a job scales once the submitting host is off its path. How close does a
job from S3 to sorted BAM in S3 come to the compute floor on 64 hosts, what limits it there, and do served files and detached parents work between real machines?

## Setup

One submitting machine with 8 cores, 64 with 4, and a distributed MinIO without parity on four with 8. 200 million reads in two gzip files of eight members (15.4 GB), a 3 GB index, the relay. The compute floor F was
48.4 s. The storage floor is unknown, because its `curl` call failed on a host; so this is not yet the reference cluster. In runs 1 to 4, two hosts had an older kernel than the parent and took no clone.

| Run | Job | Seconds | Notes |
|---|---|---|---|
| 1, 2 | S3 to sorted BAM in S3 | Failed after 143 and 118 | At the commit, a part that had been acknowledged was missing |
| 3 | Files of the submitter to SAM in a pipe | 119 | 0.5.0 took 71 on other machines, with a cheaper reader of the pipe. `map` had 4.5 GiB. The checksum equals plain minimap2's |
| 4 | As 1, with redundant uploads no longer cancelled | 145 | The alignment ended at 81 s, and 96% was written about 10 s later. The rest was a stall whose cause is unknown. Records and index were checked. `map` took 26 CPU s |
| 5 | The same, with a write repeated only after 6 s, on 64 new machines | 117 | The alignment ended at 93 s. Only the file's size was compared with run 4 |
| 6 | As 5 | Failed | A part was missing again. The earlier output stayed |

Without Flockfork, run 3 took 158 s. A first job of 2 million reads on cold hosts took 33 s with an attached parent, its load included, and 77 s with a detached one.

## What is known

- My guess was that MinIO deletes a part when a repeated upload of it is cancelled. Neither change ended the failures. MinIO's logs show that it marked one server offline for a while, so a repeat that fails inside
  MinIO may do the same. Whatever the cause, the job should write a missing part again instead of failing. That needs the check before the queue closes, and a part number for each attempt would keep repeats apart.
- One sampled host was 20 to 30% idle during the alignment, and the storage machines' tunnels took 60 to 87% of a core each. A task holds its slot while it reads its input, and the input is read up to three times: by the trace, the scan and the task.
- For 300 parts, `ListParts` and the completion took 0.1 s each, so they are not the stall.
- By the code, a detached parent's server reads and verifies a whole chunk for each page request that misses its small cache. That is the likely cause of the 77 s.
