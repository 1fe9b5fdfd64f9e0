# Scheduling tasks

## Problem

With one slice per clone, a host lost late doubled a job, one host at 10 Mbit/s turned 12 s into 256 s, and a hung clone
was never replaced. The target is at most 10% for one bad host of 64, without a spare. [docs/tasks.md](../docs/tasks.md)
has the chosen rules. The alternatives below were rejected by argument, not by measurement.

## Repeats

- **Every free slot repeats at once near the end.** That sends up to 128 more inputs over the link that the last
  original inputs need, and a repeat halves the speed of the other task on its host. So a repeat needs an overdue run,
  and an early repeat needs an idle host.
- **An overdue run always precedes new tasks.** When all tasks become more expensive, every run is overdue, and the
  job would do its hardest part twice. So priority also requires that a run which started later has finished, and that
  ordered outputs accumulate.
- **Exclude a slow host.** It can then never show that it has recovered. Instead its tasks are repeated at once until it
  wins again, which wastes only its own capacity.

## A full link

Outputs that wait for the submitting host's link make their runs overdue, while the hosts are idle and repeat them. Both
outputs then cross that link. This showed in the gather of `--sort`: 55 ranges of 2.2 MB from 9 local hosts over 80 Mbit/s, which
need 12.0 s. The machine's load average was over 100, the builds did not alternate, and the rules accumulate.

| Rule | Gather, s | Received for 120 MB |
|---|---|---|
| None | 23.6, 20.0, 28.6 | |
| No repeat for a host that is sending at a third of an equal share or more | 21.9, 18.9, 20.5 | 200 MB |
| A slower sender is repeated only if it blocks the window or the link is not full; and the expected time doubles while most hosts are overdue | 15.2, 15.3, 15.1 | 134 MB |

The first rule was expected to suffice. But most repeats were of the first ranges, while the median was still that of the
shorter alignment tasks, and BBR gave some connections almost nothing for seconds. The last two rules were measured only
together. The link's capacity is the best rate of any 500 ms. Cancelling an output in transit was not built: most of one
is already in a socket buffer.

## The ordered window

A fixed limit on undelivered output must cover a hung task, which is gigabytes, and a slow consumer would always fill
it. A small limit on deliverable output stops every worker just after a late task has released the outputs behind it.
The limit is therefore 64 MiB above the largest amount that has ever waited behind a task, up to the window.

That limit oscillated on 64 real hosts, where the submitting host consumes more slowly than they align. All workers
stopped at the limit, their 128 running tasks added a gigabyte, and all started again together once that had drained. The
consumer then waited for their outputs, about four times in a job. Each free slot now adds one median output to the limit,
so each received output starts one task, and the largest backlog stays the same. A simulated job whose consumer needs
60 s took 100 s before, and takes less than 63 s.

## Crashes

Only the clone's daemon knows whether a process failed by itself, and which tasks it held, so it reports that. A broken
stream counts against nothing. If a clone held several tasks, counting the crash against all would cancel correct ones.
Each becomes exclusive instead, which the worker enforces; the scheduler could wait forever for a busy clone to be idle.

## Numbers

The simulation of `task_scheduler_test.cc`: 64 hosts, 3,000 tasks of 0.9 to 1.3 s and 6 MB, ordered delivery, no link
limit, and no detection of lost hosts. Each figure is the worst of 1, 2 and 3 tasks at a time per host.

| Disturbance | Job time over the undisturbed one | Peak backlog |
|---|---|---|
| One host hangs from the start, at 80%, at 96% | 1.016, 1.003, 1.003 | 2.8 GB |
| One host runs at a tenth, likewise | 1.015, 1.003, 1.006 | 2.4 GB |
| Eight hosts stop at 50% | 1.068 | 2.2 GB |
| The last eighth costs four times as much, against even costs; 2 at a time | 1.014 | |

Repeats add 1.1 to 2.6% of runs. The backlog grows with the tasks per host: at most 1.0, 1.6 and 2.8 GB.

`bench/task_benchmark.py --cases faults`, with 16 real daemons, sleeping tasks and the fault at 80%, in seconds:

| Fault | Three runs |
|---|---|
| None | 10.37, 10.28, 10.21 |
| A host is paused | 10.48, 10.54, 10.46 |
| Its link falls to 2 Mbit/s | 10.48, 10.49, 10.45 |
| It is killed | 10.47, 10.45, 10.47 |
