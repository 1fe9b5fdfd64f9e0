# The finished sample on separate machines

## Question

Duplicate marking, CRAM, eight speed changes and a new HTTP client have changed the job since [0.6.0](data-path-of-0.6.0.md), and one machine shows almost none of their effects.
On 64 hosts, how far are a marked CRAM and a sorted BAM from the compute floor F, and where does the rest go? That table is the starting point of the data path's redesign.

## Baseline

**`5a9a606a` is the baseline of that redesign.** The bug fixes that follow it were not timed.

    bench/reference_job.py /var/tmp/job --storage s3://job --run-name ref1 --hosts HOST,... --clones 63 [--host HOST]

64 virtual machines with 4 cores, of which one had an older kernel and took no clone, and a submitter with 8. MinIO ran with one parity shard on eight more with 4 cores, behind one name with eight addresses. The pool used the relay.
The parent was a detached `minimap2 -t 4 -ax sr` with a 3 GB index, and `map` was attached. The input is 199,998,976 reads in 15.4 GB, and the CRAM has 2.8 GB. A read costs 55 µs, where a real one costs about 280, and these reads have
constant qualities and only 84,268 duplicates.

| Limit | Seconds | How it was counted |
|---|---|---|
| F | **48.5** | The reads over the summed rates of plain minimap2 on the job's 63 hosts, all at once. An earlier measurement on these machines gave 49.4 |
| The aligners' own CPU time | 43.6 to 44.6 | Over 252 cores |
| Reading the input once | 12.9 | `curl` on all hosts; the slowest host. F / 3 is 16.2 |
| Writing the output | 2.3 | The same. F / 10 is 4.8 |

| Job | Seconds | Over F | Target |
|---|---|---|---|
| Marked CRAM, warm | **79.0, 74.5, 75.1** | **1.63, 1.54, 1.55** | 1.2 |
| The same, as the parent's first job | 87.5 | 1.81 | |
| Earlier on these machines, with the older scripts: CRAM cold; CRAM warm; sorted BAM warm | 91.7; 78.8; 80.7 | 1.86; 1.59; 1.63 | 1.3 for BAM |

The four outputs of the command have one ETag. The last was decoded: it is sorted, and has the record count and the hash sum 4509858968221586534 of plain minimap2. The three earlier outputs were not decoded.
0.6.0 took 1.65 to 2.05 F for the BAM on other machines, so the one BAM run shows no certain gain.

## Where the time goes

The run of 75.1 s. Each row's shares are of the time between the 90% marks of the previous phase and its own.

| Phase | Half of the hosts | 90% | Last | Tail | Computing | Network | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|---|---|
| First output | 2.4 | 4.4 | 5.2 | 0.9 | 18% | 1% | 0% | 2% | 79% | The fork until 1.6 s, and then the first scans |
| Alignment | 62.4 | 63.4 | 63.8 | 0.3 | 90% | 0% | 0% | 1% | 8% | Cuts, while the scans read the whole input in the first 20 s |
| Decisions, merge and upload | 71.8 | 72.3 | 73.6 | 1.3 | 67% | 3% | 0% | 3% | 27% | 1.9 s of decisions, before which no merge starts; the last uploads |
| The whole job | | | 75.1 | | 80% | 1% | 0% | 1% | **17%** | The target is 8% |

The median task took 4.4 s, the 99th percentile 8.6 s and the slowest 11.5 s. The tails are short, so the last hosts are not the problem. The 26.6 s above F are:

| Where | Seconds | Evidence |
|---|---|---|
| After the last alignment | 11.3 | 1.9 s of decisions, 8.5 s of merges and the commit. The encoder alone takes 30% of the cores there, and the hosts exchange 26 GB |
| Idle cores before that | About 8 | 79% of the first 4.4 s, and 8% of the next 59 s. In the earlier warm CRAM run the hosts were 15 to 90% busy until the scans ended at 20 s, and 99 to 100% from then until 60 s |
| Busy cores before that, beyond F | About 7 | By subtraction. The worker takes 3.5% of the cores during the alignment, the encoder 2.3% and the daemon 2.1%. Redundant runs took 4% of the tasks' time, and the benchmark's samplers about 1% |

The hosts receive 82 GB for 15.4 GB of input. In the earlier run they received 2.5 times the input more than they sent each other, so the storage still sends that much.
Even with no idle core this job would need about 62 s, or 1.28 F. So the redesign must cut CPU time as well as waits.

## What failed

The first storage floor was 156 s. `curl` chooses the same first address of a name on nearly all hosts, so one MinIO node served them. The floor above was then measured by the same function with one address for each host, which the
command now selects itself. That run of the command was ended during its storage step, and its last check was run by hand with the same program.
