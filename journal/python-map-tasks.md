# Python's map on tasks

## Problem

`map` gave each clone one slice and returned the values as replicated results. With Zipf costs, or 1 GB of values, it
took three times as long as `multiprocessing`. It also refused a process with a socket or a log file.

## Task sizes

One item per task balances best, but two million cheap items would take about a minute. Equal chunks put the most
expensive items of a sorted list into one task, which is why `multiprocessing`'s default takes 10 s below. So tasks have
one item at both ends of the list, and grow to 1/128 of a clone's share. Sizes that adapt to measured times were not
tried: the parent would have to submit while it receives, and `imap` runs only when its caller asks.

`map` takes outputs in order of completion and sorts them itself, because ordered delivery would repeat an expensive early
item on a clone that has other work. `imap` uses ordered delivery, which bounds its memory.

## Numbers

`bench/task_benchmark.py --cases python --clones 6`, alternately, on 32 cores with a load average of about 25 from other
work. Seconds, including the fork.

| Workload | `flockfork.map` | `multiprocessing` | With `chunksize=1` |
|---|---|---|---|
| Zipf costs, sorted | 3.33, 3.35, 3.27 | 10.13, 10.73, 10.21 | 3.15, 4.77, 3.07 |
| Zipf costs, shuffled | 3.44, 4.28, 3.45 | 3.63, 3.78, 3.60 | 3.37, 3.46, 3.52 |
| 1 GB of values | 2.67, 1.78, 3.41 | 3.45, 4.32, 2.54 | 2.78, 4.89, 2.15 |
| Two million calls of `abs` | 0.67, 0.62, 0.37 | 0.40, 0.44, 0.32 | |

The first version took 4.3 to 6.0 s for 1 GB. It prefetched 128 such tasks for each clone, and outputs that the parent
had not yet unpickled went to disk. Limiting prefetch by output size, together with the batching of short tasks, gave
0.9, 1.5 and 2.6 s. Pausing the tasks of a standalone queue at 64 MiB then avoided the disk; its gain is within the noise.

After the change to [the calling thread](calling-thread-forks.md), at a load average of 175:

| Workload | `flockfork.map` | `multiprocessing` | With `chunksize=1` |
|---|---|---|---|
| Zipf costs, sorted | 5.58, 4.66, 4.16 | 15.14, 13.86, 12.76 | 7.43, 8.49, 6.76 |
| Zipf costs, shuffled | 4.44, 5.18, 4.60 | 4.89, 7.21, 5.35 | 4.95, 12.99, 6.47 |
| 1 GB of values | 6.18, 6.55, 5.56 | 4.65, 4.50, 3.57 | 2.08, 2.30, 2.01 |
| Two million calls of `abs` | 2.42, 1.49, 0.82 | 0.85, 0.66, 0.36 | |

The last two miss the target of 1.2 times `multiprocessing` at that load. At a load average of 115, so does the earlier code:

| Workload | Before the change | After | `multiprocessing` |
|---|---|---|---|
| 1 GB of values | 4.32, 4.89, 6.12 | 3.08, 5.25, 3.91 | 2.61, 4.07, 3.79 |
| Two million calls of `abs` | 2.02, 1.15, 0.58 | 2.30, 1.22, 1.32 | 0.83, 1.00, 0.43 |

A profile at a load average of 30 to 80, with 6 clones and three alternating calls in one process. Seconds, with the
parent's processor time in parentheses; that of the daemons and the workers was not measured.

| Workload | `flockfork.map` | `multiprocessing` |
|---|---|---|
| 1 GB of values | 2.28 (0.70), 3.26 (1.43), 2.49 (0.79) | 4.25 (3.82), 5.54 (4.72), 4.05 (3.45) |
| Two million calls of `abs` | 1.07 (0.27), 1.23 (0.23), 1.04 (0.24) | 0.46 (0.38), 0.52 (0.37), 0.63 (0.37) |
| Six calls of `abs` | 0.32 (0.02), 0.40 (0.03), 0.45 (0.03) | 0.11 (0.09), 0.08 (0.05), 0.07 (0.05) |

With 1 GB, 86% of the parent's time is in `pickle.loads`. The cheap items still miss the target, and the cost of an empty job
is about half of the gap. In a quieter minute, repeats of that job took 106 to 150 ms, of which 90 to 133 ms passed before the
first clone ran Python. `map` now extends its list by whole tasks instead of yielding each value; that was not timed by itself.

## Sockets and log files

A clone needs some descriptor under each number. A closed socket reports a false end of file, and `/dev/null` is always
ready, so a server thread would spin and compete for the interpreter lock. An empty epoll set fails every transfer, is
never ready, and can be a member of other epoll sets. Only a file in append mode counts as a log: sending the writes to
any other file to the clone's log would hide their loss.
