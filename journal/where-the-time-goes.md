# Where the time of the main job goes

A sorted minimap2 job took **125.7 s, 1.40 times its limit of 89.8 s**. The cores were busy for about 96% of that time,
and the job's tail was under 0.1 s. A shorter job therefore needs less CPU work, more than better balance.

This is the largest size that was available: one idle machine with 32 cores (AMD EPYC, 128 GiB) as 16 two-core hosts, a
3 GB index and 50 million simulated reads, with cold hosts and a resident parent. It is not the full size of 64 machines
and 200 million reads, since no separate machines were available. A 17th host, for the parent and the `map` command,
shares the same cores. [The script](../bench/jobs/profile_main_job.py) generates the inputs and needs `igzip`:

```sh
scripts/build.sh demo_programs
PATH=$PWD/build/bin:$PATH REF_PATH=/nonexistent PYTHONPATH=bench python3 bench/jobs/profile_main_job.py DIRECTORY
```

## The profile

This is the median of three runs of 5a18bd9e, at the reduced size above. Times are seconds since the start of `map`.
The CPU states of a phase cover the time from the previous phase's 90% mark to its own.

| Phase | Half of the hosts | 90% | Last | Tail | Computing (user + system) | Network | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start, until a host's first output | 11.54 | 18.60 | 20.93 | 2.33 | 60% + 17% | 3% | 0% | 20% | Not known. The other two runs ended this phase at 10.95 and 14.45 |
| Alignment | 114.19 | 114.61 | 114.76 | 0.15 | 94% + 5% | 0% | 0% | 1% | A late, large task: it began at about 111.5, the time of the last assignment, and had 40,002 read pairs (median: 20,402). It ran once, for 3.3 s |
| Merge | 125.63 | 125.67 | 125.67 | 0.00 | 78% + 13% | 2% | 0% | 6% | No host was late |
| **Job: 125.68, limit: 89.76** | | | | | | | | | |

The fork ended at 0.1 s, the first task was assigned at 0.2 s, and the first output arrived at 10.1 s. Of the 1,225
alignment tasks, the median one ran for 4.6 s and the slowest 1% for 36.4 to 37.3 s. 238 tasks were started more than
once. A host completed 58 to 155 tasks, with a median of 69.

### How it was counted

- **The limit** is the aligner's CPU time over the cores: 2,872 s in the task runs that counted, divided by 32. It
  allows nothing for decompressing the input, distributing the index, sorting or writing BAM. It is measured in each
  run, and was 84.0 to 94.2 s for the same input.
- **CPU states** are those of the whole machine, from `/proc/stat` every 0.1 s: user and system are computing, softirq
  is the network, iowait is the disk, and idle is waiting. Each is rounded to a whole percent.
- **The hosts' merge times** are read from the bars of `flockfork report`, with the last bar placed at the job's
  `merge_end`. The other times come from the [job's report](../docs/map.md).
- **The 90% mark** is the 15th of 16 hosts, so a tail is the lag of one host.

## What stands in the way of the limit

The job is within twice its limit. The phases' lengths and CPU states divide the remaining 36 s roughly as follows:

- **20 s of CPU work before the merge that is not counted alignment.** Until 114.6 s, the cores were busy for 110 s, of
  which the limit explains 90. The rest includes reading the input, distributing pages, processing the aligner's
  output, and task runs that did not count. The profile does not separate these.
- **11 s of merging** after the alignment, with the cores 93% busy. It took 10.5 to 11.5 s in all six runs.
- **5 s of idle cores before the merge**, nearly 4 s of it during the start. The cold hosts must receive the index
  then, but the profile does not record what they waited for.

## What the data cannot show

- A real network, separate disks or a slower machine. The hosts share cores, memory bandwidth and the page cache, and
  their traffic never leaves the machine. Nothing here predicts the time on 64 machines.
- The CPU states of one host or process. Part of the cost of sending counts as user and system time, and iowait counts
  only while a core is idle, so the network and disk columns are lower bounds.
- Why the slowest tasks took eight times the median, why tasks were repeated, or what the repeats cost. The script
  prints only percentiles and counts. The other two runs repeated 30 and 38 tasks, and one was slower and one faster.
- Why one host completed 155 tasks. Tasks differ in size, so their number does not measure a host's work.

## The cost of the bug fixes

The commits before and after the fixes ran alternately on the same machine, starting with 3e673cad, without a warm-up.
Each run had a new pool.

- **3e673cad, before:** 142.1, 124.5 and 117.3 s, with a median of 124.5 s.
- **5a18bd9e, after:** 129.0, 125.7 and 117.7 s, with a median of 125.7 s.
- **Checksums:** all six runs read 49,999,744 reads and wrote a BAM file of 2,534,167,755 bytes with `cksum` 884769860.

The medians differ by 0.9%, far less than the runs of either commit, so no cost was measurable. Three runs with this
spread cannot exclude a cost of a few percent. Both commits became faster from run to run, for an unknown reason. In
the 142.1 s run, the last host's first output arrived only at 81.8 s and 360 tasks were repeated, also unexplained.

### An earlier attempt

The same job took 151.6, 121.8 and 120.3 s on 3e673cad, the first of these on a machine whose cores waited 58 s for its
host. On 293076f0 it took 125.1, 118.0 and 116.6 s. The script then discarded its profile, because it wrongly expected
exactly 50,000,000 reads where the generator had written 49,999,744. In the six runs above, the cores waited 0.5 to
3.7 s for the machine's host.
