# One host's hung mount hung Python's `map`

Found by a developer (a model), as a cost of [the end of repeated items](repeated_item_damages_files.md).

**Symptom.** An item opened a file on a mount that hung on its host. `map` waited forever beside idle clones, although a fault of another host is promised only to delay a job.

**Cause.** Only a crash or the loss of its stream ends an item's run.

**Fix.** The worker [reports a thread that is blocked in a file system](hung_mount_hangs_job_with_one_clone.md) for 10 s. If a clone on another host is idle, the queue ends that worker's stream. As after a partition, the worker
kills the clone before the task starts again, so two runs never overlap. That happens once for each task: a second stall shows that the call is slow everywhere. A wait for a file lock is no stall.

An item that hangs in its own code still hangs the job, as it would hang a plain loop.

**Cost.** An item also runs twice if a healthy file system needs over 10 s for one call, such as a large `fsync`, while another clone is idle.

**Test.** `test_item_on_a_hung_mount_runs_elsewhere`, which failed on the old code.

**Open** (`hung_mount_hangs_only_clone_of_python_map.sh`, an expected failure). Without an idle clone the job still waits: with one clone, or once a contended pool has dismissed the others. So does a job with `timeout` alone,
whose fork is not elastic. Two fixes were examined by reading, and not built. A successor would run further items beside the stalled one, although `clone_count` is 1, and the killed clone
would then restart too. A kill without an idle clone would abort an item in a slow `fsync` although no other host may ever take it.
