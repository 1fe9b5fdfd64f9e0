# A repeated Python item damaged finished work

Found by a tester (a model), area `clients`: `repeated_item_corrupts_its_output_file` and `item_runs_after_map_has_returned`.

**Symptom.** Without a fault, a fifth of an item's file was zeros after `map` had succeeded. Another item replaced the next call's file 2 s after `map` had returned.

**Cause.** An idle clone repeats a slow task. The repeat truncated the file, and the end of the job killed it midway, but only after the 2 s in which a clone may exit by itself.

**Fix.** Python's queues have `kSingleRunFlag`, with one invariant: a task has one run, which lives only as long as its worker's stream.

- The scheduler selects no repeats. A task starts again only after a crash, or once its stream has ended or been silent for 5 s.
- A worker whose stream ends during such a run kills the clone, waits for its namespace, and only then closes the stream. That covers a partition, a pause, the daemon's restart and an early end of the queue, without etcd.
- `ff_end_task_runs` waits for those streams, for at most 5 s, before `map` raises or `imap` closes.

**Test.** `tests/python/test_python_map_runs.py`, with 50 jobs of items of Zipf durations.

| Option | Verdict |
|---|---|
| Keep repeats, and let each run finish | Equal bytes make the file whole, but a repeat's exception or non-atomic append still counts, and `map` waits for the slowest run anyway |
| Resume a run after a reconnection | The older run can win, and the end of the job then kills the newer one after its truncation |
| Wait for the clone's exit report | Tried. The test still found the item's lock held: a killed init closes its socket before its namespace dies |

**Cost.** A slow host is no longer overtaken, and an item that hangs on one host hangs the job, as in `multiprocessing`, unless [a mount blocks it](hung_mount_hangs_python_map.md). A pause of the parent's host of over 5 s kills the running items.
If an item has a nested fork, an early return waits the full 5 s, since its snapshot keeps the namespace.

**What remains.** A paused host that resumes runs its item for the instant until its daemon reads the closed stream. Tasks of `flockfork map` have private files, and the C queues document their repeats.

A tester (a model), area `python`, measured an overlap of about 1 s between an item's old and new runs after a one-way partition or a stopped daemon. It also showed that a pause of the parent's host
failed a job with `timeout` and `max_attempts=1`, whose clones may not start twice. That was first kept as a cost. Now a clone that is killed so that its task can restart always starts
again, as after a task's crash: `test_pause_of_the_parents_host_costs_no_attempt`.
