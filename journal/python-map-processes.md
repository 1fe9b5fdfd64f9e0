# Python's map on all cores

A clone ran one item at a time, although it reserved `core_count` cores. On the same four cores `map` took 4.6 s, and `multiprocessing` 1.95.

## Who runs an item

| Option | Outcome |
|---|---|
| Threads in the clone | Not built: they share the interpreter lock |
| `ff_start_process` | Not built: such a process cannot fork, and an item may call `map` |
| `fork(2)` children, with a relay thread for each in the clone | Built first (`eca30630`). A child's crash ended the clone, and so repeated every sibling's item. The daemon knew no task's process, so a stall named any of them. By reading, its socket also makes an item's own `flockfork.fork` fail |
| `fork(2)` children that claim tasks from the daemon themselves | Chosen. The daemon knows the *task child* of each held task, and no output is copied twice |

The clone only starts children and reports their exits. A page that it shares with each child holds the index of the running item, so a crash
names one item even in a task of thousands. The earlier items of that same task still run again, because their values die with the process.

## Failures

A task is failed only after its child and that child's descendants have exited, so two runs never overlap.

| How to find the descendants | Verdict |
|---|---|
| A session or process group for each child | `timeout` and `setsid` leave it, and `os.setsid` would fail in an item |
| The clone as a subreaper | It cannot tell a sibling's orphan from the dead child's |
| A subreaper between the clone and each child | At each fork of a descendant, the daemon reads the `smaps` of all descendants |
| A cgroup | Exact, but limits can be off |
| The soft `RLIMIT_LOCKS` as a marker | Chosen. It is inherited through all of these, and Linux does not enforce it |

- **Stall.** The monitor maps the blocked process to its child. If that clone has other runs that have not stalled, the queue sends `kAbort`, and only that child is killed. The last run still ends the clone, which moves it off the host.
- **Crash.** A restarted clone was a new worker, so a retry never waited. The worker now persists, and the wait for another one is cut from up to 120 s to 2 s.
- **Memory.** The clone's leaf cgroup has `memory.oom.group`, which would kill all siblings, so each child gets a leaf. A job that fitted with one process must still finish: a kill beside siblings is not counted, and halves their number. Without limits, the daemon cannot tell that kill from any other, and it counts.

## What siblings would have shared

| State | Treatment |
|---|---|
| File offsets. The first version passed every test, and two items that seek in the parent's BAM file would have read each other's bytes | Each child reopens the files, and keeps duplicates together |
| A seed or a file name from the clone hook's argument | It grows by 1024, the highest clone ID, with each child |
| Process IDs. Each clone's cursor was random, so 64 clones with 32 children each would collide below a `pid_max` of 32,768 | The cursors are spread by Fibonacci hashing. Reversed bits were tried first, and failed the unit test: for indexes that do not start at 0, two cursors can be adjacent |
| The warning about a private file, which would name a sibling's temporary file | The search runs only while no sibling runs an item |
| Scratch files with a fixed name | Not detected. The changelog has the upgrade step |

## The number of processes

It starts at one and at most doubles while all are busy, up to the cores divided by the runnable threads for each running item. That covers BLAS, OpenMP and
subprocesses alike. A limit on BLAS threads, as in joblib, would slow a job that has one item for each host. For the first 100 ms a clone takes only its part of the
items, so that the first clone to start does not take them all.

## Against multiprocessing

`bench/task_benchmark.py --cases python --clones 2` on four reserved cores, which the daemons and etcd share, of a machine with a load average of 90 to 170. Seconds of
three alternating runs; `multiprocessing` has the better of two chunk sizes in each run.

| Items | `flockfork.map` | `multiprocessing` | Ratio | Target |
|---|---|---|---|---|
| 120 of 100 ms | 3.52, 3.47, 3.44 | 3.21, 3.18, 3.13 | 1.09 to 1.10 | 1.1 |
| 2,000 with Zipf costs, sorted | 3.42, 3.52, 3.49 | 3.39, 3.56, 3.47 | 0.99 to 1.01 | 1.1 |
| The same, shuffled | 3.67, 3.62, 3.72 | 3.48, 3.42, 3.41 | 1.05 to 1.09 | 1.1 |
| 1.2 million of 10 µs | 4.16, 4.06, 4.17 | 3.65, 3.78, 3.64 | 1.07 to 1.15 | 1.3 |
| 2 million calls of `abs` | 0.85, 0.56, 0.58 | 0.29, 0.29, 0.29 | **1.9 to 2.9** | 1.3 |
| 1,000 results of 1 MB | 4.12, 1.77, 4.35 | 4.13, 2.22, 2.17 | 0.8 to 2.0 | |

The calls of `abs` miss the target. A job of two items takes 0.17 to 0.21 s there, and 0.26 to 0.28 s beside that list, which the search for open files
traverses. That alone is the time of `multiprocessing`. Each host then fetches the list's 80 MB on the same four cores.

Before each output the daemon checks every address space of the clone for a foreign collapse, and read `/proc/vmstat` for each. One read for all of them
takes 2 million calls of `abs` in 2 × 16 processes from 1.21 to 1.33 s down to 0.66 to 0.84 s.
