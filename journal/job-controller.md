# A job controller without threads, sockets or a clock

A job that outlives its submitter needs a controller that any host and a simulator can run. In 0.5.0, the decisions were the control flow of several
threads in `map_job.cc` and `job_queue.cc`, between signals, files and the display. Their timeouts could only be tested on a real pool, in real time.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Form | Returned lists of actions, as in the transport. Each of 20 operations would need an action and an event | Interfaces with callbacks, as in `CoordinatorIo` |
| Parts | One class | `JobController` has the phases, the commit and the failure. `QueueController` has the forks and the resubmission. `TaskLedger` maps a queue's numbers to task IDs |
| Payloads | Events that carry inputs and outputs. One thread would then touch every byte | The controller sees IDs and sizes. The receiving threads ask it whether an output counts |
| Events | A queue that the main thread drains, which adds two context switches for each output | Each thread runs its event under the driver's mutex |
| Blocking calls | A fixed set of threads, one of which a lost queue could block | A thread for each operation, so one for each task |

The rejected forms were not built. The rounds of `--sort` and the samples of the split check are still sequential code, each inside one operation.

## Measurements

Resident parents and three clones on a local pool, with six cores of a machine whose load average was 76 to 122. The two commands ran alternately
against the same daemons. Seconds, as the median and the range:

| Job | Runs | Before | After |
|---|---|---|---|
| 100 reads through `cat` | 7 | 0.20 (0.18 to 0.45) | 0.19 (0.16 to 0.24) |
| 4 million reads in 346 tasks through `cat` | 7 | 5.10 (4.63 to 5.27) | 5.20 (4.72 to 5.31) |
| 200,000 reads through minimap2, with `--sort` | 7 | 3.26 (2.89 to 3.55) | 3.56 (3.10 to 3.62) |
| The same, in the order ABBA, by `--report` | 10 | 3.24 (2.71 to 3.64) | 3.21 (2.54 to 4.04) |

The third row suggested that the thread for each submission delays the merge. The fourth did not confirm it: the time after the last alignment was
0.44 s and 0.45 s, and the totals followed the aligner's own CPU time. No job of 64 hosts was measured.

## What the separation showed

- By reading the old code: a signal during the commit gave status 0 but skipped the confirmation, on which the fork's success depends.
- The first version of the new code kept a narrower form of that. It confirmed only after a running deferral, and a signal could end that wait. One of
  10,000 random histories found it, seed 5864. After a signal, the confirmation no longer waits.
- The old code took the queue's end for the job's end. The controller also requires that no task is pending.

The 20,000 histories of `job_history_test.cc` take about a second.
