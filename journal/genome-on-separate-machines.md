# A whole genome on separate machines

These figures are of the development builds that led to commit `eca30630`, which has run 5's code. No release had that code. It was [ported afterwards](job-speed-changes.md).

## Question

One machine cannot hold 64 images of 12 GB, nor show what storage, the shuffle and the controller cost at 800 million reads. On 512 cores, how far is a detached job from S3 to a marked CRAM in S3 from
its compute floor F, warm, cold and with lost hosts? Where does the rest go, and how long does the best job without Flockfork take?

## Setup

64 hosts with 8 cores and 32 GiB, two spares, one submitter, and MinIO without parity in the memory of 16 machines with 6 cores. Three of the 66 hosts had an older kernel than the parent. The input is 63.6 GB, the image 12.0 GB and
the CRAM 17.1 GB. The hosts' disks had no space for the image, so `cache.disk_limit_mib` was 0. F was 102.0 s on the 64 hosts, whose rates were 85,000 to 145,000 reads a second. The storage floor was 40.4 s.

These machines back fresh memory slowly: plain minimap2 needed 185 s to load its index while all hosts did so, with 60 s of CPU time. I had planned with 20 s, and those loads used a quarter of the budget.

## Runs

| Run | Change | Hosts | Seconds | First task ends | Scans end | Alignment ends | Decisions end | Merge ends |
|---|---|---|---|---|---|---|---|---|
| 1 | Cold | 63 | 182.9 | 34.5 | 145.3 | 155.9 | 159.5 | 177.5 |
| 2 | Warm | 63 | 153.8 | 3.3 | 116.3 | 124.7 | 128.6 | 148.3 |
| 3 | Three times as many traces at once | 64 | 170.8 | 3.0 | 125.7 | 135.9 | 139.9 | 162.1 |
| 4 | The changes below; cold, since no service manager kept the images through the update | 63 | 177.9 | 38.0 | 98.7 | 151.4 | 155.9 | 173.1 |
| 5 | Warm | 63 | 142.6 | 1.9 | 67.0 | 115.6 | 119.4 | 136.8 |

The phases count from the controller's start, about 3 s less than the job. Run 5 is 1.40 F, or 1.38 F if F is scaled to 63 hosts. Each configuration ran once.

Runs 2 to 5 have one ETag, and run 1 their size. Run 3 has 800,000,001 records in order, 76,773,334 duplicates and the hash sum 11532191466170995899. The budget ended before plain minimap2's digest was computed, so that sum
is unchecked; `genome-digest` needs no storage, and 14 core-hours. It also ended during the run with lost hosts, after the submitter had been destroyed, so that has no result.

The peer's alignment ended after about 225 s. Its regions ended after 365 to 390 s, by the clock, because the benchmark prints nothing after a failure: one host also held a replica of the image, and samtools
ran out of disk there. Its cutters ran at about a third of a core, probably limited by one S3 stream for each file, so a stronger peer exists. It could not beat F plus its 140 s for sorting and regions.

## What limited runs 1 to 3

A sampled host idled for 15 to 20% of the alignment, and tasks started in bursts. In run 2, 72 traces of 2.1 s at a time give exactly the job's rate, so I guessed that their limit was the bottleneck. That was wrong: run 3 was
slower, and once stopped all hosts for 6 s. The trace, the scan and the task each read the input, which is 200 GB at a storage rate of about 2 GB/s. Also, traces start once half of the lookahead is used up, which left 7 s
of work to cover a trace and a scan whose repeats wait 8 s.

| Change in run 4 | Why |
|---|---|
| A trace leaves its bytes in a job file, which the scan reads. The storage replaces a lost or corrupt copy | The storage reads fall by a third. The scans' summed time fell from 16,900 to 9,600 s |
| The lookahead is 12 ranges for each host, not 4, and one trace runs for each host and input | It outlasts repeats. The controller's peak memory rose from 0.5 to 1.0 GB |
| A sorted job queues 40 tasks for each clone, not 8 | Eight were only as many as an 8-core host runs |
| The encoder's heap is on huge pages and does not shrink; cores + 2 merges on a host | Page faults were 6% of the merge's time. The merge went from 19.7 to 17.4 s |

They came together, so no gain is known by itself. I rejected sending a scan to its trace's host, which needs affinity in the scheduler, and tracing only a range's end: FASTQ copies its name prefix from window to window, so the unknown bytes never die out.

## What is left

The sampled host is now over 95% busy during the alignment. The programs' 42,400 CPU seconds take 84 s of its 114. F is larger than that, probably because it includes the hypervisor's stolen time and minimap2's serial steps.

| Where | Seconds | To try |
|---|---|---|
| Submission, start and the first small tasks | 7 | Probe the eight files concurrently, and once; wake the scheduler instead of polling |
| Encoder (7% of the CPU time), worker (4%) and the tunnel, during the alignment | About 13 | zstd is a third of the encoder. Map the image once for a slot instead of once for each task |
| Decisions | 4 | The hosts idle for 60% of it. Start a range's fetch before its decisions are known |
| Merge and upload | 20 | A third is system time. Pipe the merger into the CRAM writer, which saves a 110 MB memory file and two CRC passes for each range. Keep run files open in the daemon |
| A cold start | 35 | The hosts spend 45% in the kernel on first touches. The 12 GB arrive at 340 MB/s |
