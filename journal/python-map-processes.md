# Python's map on all cores

A clone ran one item at a time, so a host with 32 cores was 97% idle.

| Option | Outcome |
|---|---|
| Threads in the clone | Not built: they share the interpreter lock |
| `ff_start_process` | Not built: such a process cannot fork, and an item may call `map` |
| `fork(2)` children of the clone, with one relay thread each | Chosen. They map the host's image, and inherited files are detached once, before the forks |

If a process crashes, the clone ends with the same status. The scheduler then runs each suspected task alone, so crashes need no new rule.

The count starts at one and at most doubles, up to the cores divided by the runnable threads for each running item. The policy of
`flockfork map` is separate code: it needs Abseil, which `libflockfork` must not link, and keeps two processes even if one fills the host.
Unlike that policy, this one does not consider available memory.

The first version passed every test and was wrong: children of `fork(2)` share file offsets, which clones never did. Two items that
seek in the parent's open BAM file would have read each other's bytes. Each process now opens those files again, and keeps duplicates
together. A clone that cannot do so runs one process.

## Against multiprocessing

`bench/task_benchmark.py --cases python --clones 2` on four cores of a busy machine, which the daemons and etcd share. Seconds of
three runs; `multiprocessing` has the better of two chunk sizes in each run.

| Items | `flockfork.map` | `multiprocessing` | Ratio |
|---|---|---|---|
| 120 of 100 ms | 3.23, 3.26, 3.31 | 3.10, 3.10, 3.09 | 1.04 to 1.07 |
| 2,000 with Zipf costs, sorted | 3.26, 3.26, 3.29 | 3.27, 3.29, 3.25 | 0.99 to 1.01 |
| The same, shuffled | 3.38, 3.43, 3.50 | 3.34, 3.38, 3.36 | 1.01 to 1.04 |
| 1.2 million of 10 µs | 3.55, 3.62, 3.67 | 3.27, 3.29, 3.38 | 1.09 to 1.10 |
| 1,000 results of 1 MB | 0.95, 0.97, 1.02 | 1.13, 1.10, 1.23 | 0.83 to 0.88 |
| 2 million calls of `abs` | 0.35, 0.36, 0.54 | 0.24 | 1.5 to 2.3 |

The items of 10 µs first took 3.71 to 3.79 s. A timeline showed 0.12 s until the first item, and about 1.3 ms for each of 832 tasks in
which its process did not compute. Most were the small tasks at both ends of the list. Their size now grows by 1/(2 × processes) of the distance to the end, and
not by 1/(16 × clones), which gains 0.15 s. A fixed process count, or no query for private files after each task, gained less than the noise.
A second task in flight for each process would hide the rest, but was not built: a crash would then have two suspects even with one process.

The 0.12 s are the capture and the launch, so no job below about a second can come within 10%.
