# Outputs that stay on their hosts

Every output byte crossed the submitting host, and a sorted job spent 33 of its 92 s gathering. Now a task leaves
its output in a job file, and the controller handles only summaries.

## One queue for all kinds of task

A second queue would need a second fork. So a task has a class: urgent tasks pass the waiting ones, and the expected
run time is kept for each kind. With one median, a scan of a few milliseconds makes every alignment look overdue.
The daemon no longer orders the outputs of `map`, and the controller limits the unwritten ones instead. The queue now
closes only after the last write, so a slow last task is repeated after twice its expected time instead of once.

## Who writes

| Option | Verdict |
|---|---|
| Each task writes its own output once its offset is known | Two hosts share a block at each joint, and S3 needs 5 MiB. Not built |
| Parts for every destination | A part ends inside a task. If that task is lost and repeats with other bytes, a pipe cannot take back its first half. Such a job succeeded before |
| **Parts for files and objects, whole tasks for streams** | Chosen. A task that is written whole is bound to no offset earlier, so any run of it will do |

Whole tasks are also used where a second run after the write would be wrong or impossible: with merged files, which
must come from the same run, and with a streamed input, which would otherwise stay on disk until the end.

A write task runs anywhere, so most bytes cross the network twice. Affinity would save one transfer of 1/64 of the
output on each link, and was not built. No probe decides whether hosts reach the destination: the first four write
tasks are the probe, and a small job has none, since the controller writes everything after the last full part.

Two mistakes were found by reading. The bytes after the last part first counted against the limit of unwritten output,
which stops a job whose next part needs more tasks than the limit allows. And a rerun's digests covered its header, so a
time in `@PG` would have restarted the output.

## Measurements

Three clones on a local pool with 6 cores of a shared 32-core virtual machine. `experiments/output_path/mock_aligner.c` on 4 million
reads with realistic qualities. The input still passed through the command. One run each, and the files were equal.

| Output | 0.5.0: wall time, CPU time of `map` | Now |
|---|---|---|
| SAM to `/dev/null`, 1.85 GB | 8.0 s, 9.8 s | 8.9 s, 10.8 s |
| SAM file | 8.2 s, 10.8 s | 9.3 s, 7.1 s |
| BAM | 17.8 s, 6.8 s | 16.5 s, 6.4 s |
| Sorted BAM | 16.3 s, 6.8 s | 13.0 s, 5.5 s |
| 1,000 reads of minimap2 to each of the four, median of 7 | 0.30, 0.29, 0.32, 0.37 s | 0.32, 0.33, 0.30, 0.28 s |

All hosts share the cores here, so the wall time shows the total work. Text costs about 12% more, for the file and its fetch.

With the input read by the hosts too, a sorted job of 20 million reads took 1.6 s of CPU time in `map` and 1.4 s in its daemon. For 2
million it took 0.45 and 0.37 s. The memory of `map` was 43 and 36 MiB.

## Takeover

| Option | Verdict |
|---|---|
| A durable log of the chosen runs, and the old parts stay | Needs a replicated write before each part, since two runs of a task can differ |
| **A new staging file for each controller, and a result log on each host** | Chosen. Nothing must be durable, and no old writer can reach the new file. The successor writes all parts again |

A result is found by the digest of its task. For a merge that would be wrong: its request names files, and if a successor
picks the other of two runs of any task, every request changes. A merge is therefore identified by its bounds and the
checksums of all tasks' records.

The first test on a pool found no result at all, although the simulator passed: a task's payload had the random name under which the
controller publishes its input. The key now omits that, and the boot ID and device of the controller's host.

A detached, sorted job of 4 million mock reads on three clones took 12.2 s. With the controller's host killed at 40% it took 15.9 s. Where that
host also had a third of the runs, it took 17.9 s, and 18.8 s with the kill at 80%. The successor started about 3 s after the kill. All four files were equal.

`output_history_test.cc` runs the controller through 100,000 seeded histories with crashes at random steps, lost files,
broken links and missing mounts, in about 20 s.
