# Forking only the calling thread

## Problem

All threads of the parent continued in each clone of Python's `map`, so a thread that polls, uploads or logs acted once for
each host. Output was lost without an error in a notebook's `sys.stdout`, an unflushed file, a queue and shared memory.

## Options

| Option | Verdict |
|---|---|
| Omit the other threads from the descriptor | Not built. Only `fork(2)` can take and reset glibc's locks for `malloc` and stdio |
| Restore all threads, and call `fork(2)` in each clone | Not built. The threads must run in order to release their locks |
| A `fork(2)` child calls `ff_fork` and exits | Each job has a new parent, without a history. In C, the handle would end with the child |
| **The parent opens the connection, and its `fork(2)` child runs the agent on it** | Chosen. The daemon learns the child's ID from `SCM_CREDENTIALS` |

`experiments/calling_thread/time_forks.py`: 256 MiB on 4 KiB pages, 2 clones, links of 1 Gbit/s, alternately. The 32 cores had a
load average of 140 to 190 from other work, so only large differences count. Milliseconds for one `map`:

| | All threads | The child calls | The child is captured |
|---|---|---|---|
| First job, reading all data | 5,094, 4,808, 5,077 | 7,430, 5,416, 4,516 | 4,743, 5,980, 4,298 |
| The same again | 817, 609, 324 | 1,586, 1,119, 1,450 | 497, 470, 674 |
| Then empty jobs, median of five | 441, 383, 522 | 1,693, 1,170, 1,095 | 481, 589, 459 |

A first version of the experiment, with 1 GiB and no job that read it, timed only the unfinished transfer of the first image.

The whole change, for empty jobs of a bare interpreter on 6 clones, at a load average of 95; median (worst) of 11, in ms:

| | Before | After |
|---|---|---|
| First job | 222 (297) | 227 (323) |
| Second | 173 (223) | 228 (440) |
| Third | 154 (233) | 207 (287) |

Those 55 ms were not broken down. The child's creation and exit cost 3 to 5 ms of processor time, also with 1 GiB on huge
pages, and 90 to 130 ms with 1 GiB on 4 KiB pages.

## The interpreter

Calling `PyOS_BeforeFork` and `PyOS_AfterFork_Child` through `ctypes` would hold the interpreter lock for the whole `ff_fork`,
and would run bytecode in the child before that lock is reset. So the library calls `os.fork` as its `fork_function`. The
child reseeds `random` only once, so each clone still runs the hooks, as in [fork-detection.md](fork-detection.md).

`fork(2)` alone leaves these cases:

| Case | Treatment |
|---|---|
| GNU OpenMP waits for workers that are gone | `omp_pause_resource_all` before the fork |
| Locks of buffered files, of modules and of `multiprocessing` | Each clone replaces or releases them |
| Pipes, unlinked files and shared memory reach the parent from a child, but not from a clone | Writes fail |
| A killed child leaves the daemon's token unread, and the parent parsed it as the start of a reply | The parent reads no reply after such a death |

## Finding buffered files

Python has no list of its file objects. In 3.11 their types are static, so `gc.get_referrers` of the type finds none.

| Option | Verdict |
|---|---|
| `gc.get_objects` in the clone | Fetches every container |
| The same in the parent, for each job | Writes every reference count, so repeat jobs fetch the containers again |
| The same in a further child | Copies those pages for each job |
| Watch the young generations through `gc.callbacks` | Slows the whole program, and a callback swallows `KeyboardInterrupt` |
| Search the oldest generation only if a descriptor is new | Built first. With a million lists, 39 ms and then 0.2 ms. It missed an object that was put around an old descriptor and had aged, and so lost its writes |
| An audit hook for `open` | Slows the whole program, and wrapping a socket or a file object raises no event |
| **`gc.get_referrers`, while the static types have a `tp_traverse` that returns 1** | Chosen. It reads every container for each job, 19 ms for a million lists, and writes none |
