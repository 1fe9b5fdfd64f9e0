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

## Second question

The figures from here on are of development builds between the commits `3e673cad` and `eca30630`. Release 0.6.0 lacks the changes of runs 7 and 9, which were [ported afterwards](job-speed-changes.md).

With enough storage machines to bring the storage floor below F / 2, where do the hosts idle, what is the stall before the commit, and does the job scale from 32 to 128 hosts?

MinIO now ran on 16 machines with 3 cores, as one erasure set. Of 65 workers, three had an older kernel, so 62 took a clone. F was 43.9 s; equal pieces took the hosts 32 to 58 s.
The storage floor was again not measured, so it is not known whether this was the reference cluster. The times of the phases come from a temporary trace of each task's kind, start and end.

| Run | Change or job | Seconds | Alignment ends | Merge ends | Notes |
|---|---|---|---|---|---|
| 7, 8 | S3 to sorted BAM. Scans and uploads leave their slots, and a further slot stays for four tasks | 85.5, 90.3 | 69.0, 74.8 | 76.6, 82.3 | Three sampled hosts were 36 to 57% idle. The running alignments swung between 2 and 310 |
| 9, 10 | Also four times the lookahead, a limit on traces, smaller first ranges, repeats on idle hosts, and MinIO's data in memory | 77.4, 77.5 | 61.7, 61.8 | 70.0, 69.7 | 1.76 F. The last alignment ends 2 s after the last start, instead of 7. `map` took 12 to 13 CPU s |
| 11 | As 9, to BAM in input order | 71.8 | 69.9 | | 1.64 F |
| 12 | As 9, from the submitter's files to SAM in a pipe | 117 | 97.6 | | `map` took 365 CPU s. Without Flockfork: 194 s |

The changes of runs 7 and 9 came together with changes of the storage, so no gain is known by itself. Runs 9 and 10 have one ETag, and the records of runs 9 and 11 have one digest.
None was compared with plain minimap2, whose checksum is of its own SAM text. No job lost a part or stalled at its commit, so the stall's cause stays unknown. 32 and 128 hosts were not run.

The repair of a lost part was written afterwards, and was tested with a proxy only. It happens at the commit, from the job files, because a redundant upload can still delete a part after any earlier check.
A part number for each attempt was not built: the scheduler and the HTTP client repeat a request without the controller's knowledge.

| Where the 33.5 s above F go in run 9 | Seconds | To try |
|---|---|---|
| The alignment | 18 | A scan or trace takes 1.7 s at the median and up to 8 s, and about 250 run at once for the first 25 s, beside the smallest tasks. Only traces have a limit. Limit scans too, and read a range once for its trace and its scan |
| The merge, in two waves of 3 s | 8 | Smaller first ranges, so that uploads start before 3.3 s have passed |
| Uploads after the merge, and the commit | 7.5 | The 9.4 GB went at 0.85 to 1 GB/s. CRAM would be smaller |

In run 12, all hosts stop three times for 4 to 14 s, and the pipe is written for 19 s after the last task. That suggests that the command's ordered reads of the outputs are the limit; six run at once.
The probe of the submitter's inbound link gave an output floor of 48.5 s.

A run's blocks have 16 KiB. At 800 million reads, a range would take about 12 KB from each of 10,600 runs, so by estimate a merge would fetch more than twice its bytes.
