# Preemption for priorities and equal shares

An urgent sample waited 46 s behind a cohort, and takes 1.2 s alone. Another user waited for a whole sorted job. The queue only ordered
the forks that waited, and an elastic fork gave up a host only when it had no task for it.

| Option | Problem |
|---|---|
| Dismiss a clone after its running tasks | A batch of bwa can take 95 s, and a fork cannot dismiss its only clone |
| Freeze the clone | Its memory and its reservation stay, so the host still has no room |
| Kill the clone as after a fault | It costs an attempt, and its restart precedes every request of the queue |
| **Suspend it: 0.5 s for its tasks, then a kill. It keeps its ID and resumes through the queue** | The unfinished tasks run again |

The last was built first. Finished work is in job files, which outlive the clone.

The queue's evaluator selects the victims, since only it sees all forks. A clone is preempted for a higher priority of its own user, and for
another user who then has at most an equal share. Under that rule the queue grants the room to the waiting fork, and the victim cannot take it
back. A priority has no effect between users, or everyone would state the highest. The evaluator repeats its calls every 250 ms and stores nothing.

| `bench/jobs/time_failures.py`, a full pool of 12 hosts | Small job | Alone | The large job, against 63.0 to 66.0 s |
|---|---|---|---|
| `--priority=high` | 1.18, 1.35 s | 0.62, 0.68 s | 63.0, 64.2 s |
| Another user | 1.47, 1.35 s | 0.89, 0.90 s | 65.0, 66.3 s |

These figures are from the first version, before it was combined with the fixes of 0.6.0. That needed four additions:

- A victim in a hung mount, or on a host that the evaluator cannot reach, was selected again for ever. After 3 s it now ranks last.
- A suspended clone with one attempt left asks the queue only for hosts on which it has not exited with an error, like a restarted one.
- Suspensions do not count against the four retries after a full disk, which used the attempt's number.
- A reader of a pipe releases its idle host for a writer that is suspended, and not only for one that has yet to start. With a higher priority, the reader otherwise kept the writer's host for ever.

No finished task ran again. A wrong assumption was that a suspended clone can always be restored: see
[the bug](bugs/suspended_job_waits_for_ever.md). A fork that has lost its snapshot is no longer preempted.

## Freezing

A suspension discards a batch of bwa that has run for a minute. The objection to freezing was that the reservation stays, so now the host returns the cores and keeps only the memory.

| Question | Choice | Alternative and its problem |
|---|---|---|
| What stops | The task processes, by `SIGSTOP` | The whole clone, by the cgroup freezer: the worker's timeouts would expire and report healthy hosts as lost, and not every pool has a delegated cgroup |
| How the queue sees it | It still occupies its host, counts in no share, and is preempted again without a wait | A request of its own for that one host: the coordinator would need a third kind of round, and grants a kind of host that is full |
| Who thaws it | Its host, once admission has had the cores for 1 s | The evaluator, which exists only while the queue has entries |
| When | Tasks older than 5 s, for at most 5 minutes | Always: a frozen clone cannot move to a free host |

The evaluator decides by the stated memory, and the host by the measured one. After two refused starts the evaluator rules freezing out, which ends the frozen clone.
A host thaws in any order, so its frozen clones must have one user and priority. The init processes are not stopped, so they still end their namespaces with the daemon.

## Figures with freezing

`time_failures.py --clones 8 --job-seconds 20`, one run for each case, at a load of about 120 on 32 cores, so the noise exceeds the differences. The tasks are too short to be frozen.

| Case | Small job | Alone | The large job, against 33.0 s without an event | Recomputed tasks |
|---|---|---|---|---|
| `urgent-job` | 2.86 s | 2.85 s | 29.1 s | 0 |
| `other-user` | 2.14 s | 3.87 s | 26.0 s | 0 |
| `drained-rack`: two hosts, drained in 1.3 s and then killed | | | 26.3 s | 0 |

The gain of freezing itself was not measured.
