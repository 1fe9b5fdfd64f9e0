# Input and output filters

## Problem

Trimming and tagging ran on the submitting host, before and after a job that had spread the alignment over 64 hosts.
A filter must run beside each task instead, with the submitter's files, although the parent can be on another host, in a container, or a stored image from last month.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Who starts a filter | The daemon, with the restore's own steps up to the confinement, and then `execve`. Each run has its own PID namespace and overlay | `posix_spawn` in the worker: it has the parent's files, and every task would write `fastp.json` to one shared path |
| The submitter's files | The clone's view if `map` has started the program on its own mounts. Otherwise a second view, which each host builds from the job's record and fills from the submitting host | Shipping the files that the command names, which misses what a script imports. A stored image of a shell, which costs each attached job two disk writes and a pin |
| Authorization | The record has the filters' digest and the job's fork, so a confined clone can start nothing else outside its confinement | Trusting the worker's command |
| A lost submitter | A detached job stores the answers that a shell needs, with the directories of `PATH` | Waiting for that host even for `/usr/bin/fastp` |
| Streaming | Filter, program and filter run in turn, through the worker's memory. Other tasks fill the cores | Pipes between them: pairs must be checked before the program sees them, and bwa needs its read count first |
| The shell | bash with `pipefail` | `sh`: the crash of a pipeline's first program would pass for dropped reads |
| The split check | An unvouched filter of a vouched program is tested alone. An output filter gets the program's outputs for the parts, separately and concatenated | The whole pipeline, which bwa's insert sizes and tie breaks would fail with any filter |
| fastp's duplication rate | Omitted, and not computed | The tasks' mean, which sees only the duplicates within a task |

## Measurements

600,000 reads of 150 bases from a random 5 Mbp genome, `minimap2 -t2 -ax sr`, BAM output, 134 tasks on 2 clones of a local pool.
All ran on 5 cores of a machine with a load of about 40. Three alternating runs:

| Filters | Seconds | CPU seconds of the tasks | Peak memory of a clone, MiB |
|---|---|---|---|
| None | 4.2, 3.8, 4.7 | 9.0, 7.8, 10.1 | 112 |
| `cat` as both | 4.9, 5.3, 5.7 | 9.5, 10.5, 11.5 | 197 |
| `samtools view -h -q 20` | 4.8, 5.1, 5.4 | 10.0, 10.9, 11.7 | 124 |
| `fastp -w 1 --dont_eval_duplication` | 6.3, 6.9, 7.7 | 15.4, 16.9, 18.9 | 133 |
| `fastp -w 1`, before `map` added that option | 22.8, 23.7, 24.9 | 93.9, 96.5, 101.9 | 3,807 |

fastp clears a table of 1 GiB at each start, for 0.6 s. So `map` adds the option to a plain pipeline.

## What failed

- I expected fastp 0.23.2 to keep the order of its reads. With `--stdout` and its default threads, three runs gave three orders. bwa's ties and the duplicate flags
  would then change with each repeated task, so the worker restores the input's order after known programs.
- `fastp --umi` turns `r/1` into `r/1:UMI`, which first counted as a broken pair.
- An attached job's filter first left its submitter's Landlock rules through `--parent`. It now takes the probe of detached jobs.
- `fastp --interleaved_in` pairs reads by position. After a collation it paired the reads without a mate with each other, and dropped an odd last one: 2,374 of 2,375 reads remained.
  Those reads now bypass such a filter. A refusal would come only with the lane's last task.
- `fastp --stdin` without `--stdout` gave an empty output, with a report in which every read had passed. It is refused.
- Restoring the order moved reads with a repeated name to the first of that name.
