# Elastic forks

## Problem

On a full pool, a job that needs all its hosts at once makes them wait idle until the last one is free. It then holds all
of them until its last task ends. `flockfork map` also failed if the pool stayed full for 5 s.

## Options

| Option | Outcome |
|---|---|
| All hosts at once, behind the queue | Kept for `ff_fork` without the flag. Measured below |
| A further fork for each group of free hosts | Not built. Each needs a capture and has its own page group, so a cold host cannot fetch from the job's warm ones. Python's parent has moved on by then |
| One fork whose list grows | Chosen. A round is a restart round with another write at its end |

Twelve local hosts with one clone each, 16 Python jobs submitted together, 9 to 108 tasks of about 1 s (Zipf) and 2 to 8
clones each. The tasks sleep, because the machine was saturated by builds; so this measures scheduling, without paging.
The share is the time of counted tasks over that of all hosts, from the first submission to the last exit.

| Seed | All hosts at once | Elastic |
|---|---|---|
| 1 | 65.8 s, 65% | 45.3 s, 94% |
| 2 | 80.9 s, 69% | 62.3 s, 90% |
| 3 | 69.4 s, 59% | 45.2 s, 91% |

With a host killed every 4 s and down for 3 s, seed 1 took 51.3 s and no job failed. Growth and dismissal were not
measured separately.

An idle pool is no slower. `flockfork map` with a resident `awk`, 600,000 reads and 16 local hosts, 30 alternating runs:
the median first task started after 0.151 s before and 0.153 s now, and the job ended after 0.61 s and 0.56 s. Every job
started with all 16 clones.

## Decisions

- **The coordinator polls the task queue**, five times a second. They can be on different hosts, and after a takeover
  the queue would not know whom to call. Contention costs a read of etcd, so it is read only while a clone is or will
  soon be idle.
- **Only dismissed clones get successors.** Otherwise a program whose clones exit at once would grow for ever.
- **The last clone stays**, so a fork still ends when all its clones have exited, and needs no new phase. If that clone
  hangs, the time without progress raises the estimate of the remaining work until the fork asks for a second.
- **The input limit follows the connected clones.** With 48 MiB for each of 64 requested clones, 50 queued jobs would put
  150 GiB on the submitting host.
- **0.5 s and 3 s of work for each clone** are estimates from a warm start's cost of 0.2 to 0.5 s, not tuned values. They
  ignore that a cold host needs much longer.

## Wrong guess

Dismissing clones without tasks seemed enough. But one expensive task was repeated on every idle clone before another fork
arrived, and that fork then waited for the task. Now only a task's oldest and newest run keep their clones.

## A restart of the submitting host's daemon

The task queue is in that daemon. `map` cannot read a stream again, so it keeps a reference to each input until it has
received the output, and submits those to a new queue and fork. That holds the unfinished input twice on the submitting
host, which was not measured at full size. `--sort` finds its runs missing, and recomputes them as after a host's loss.

## The state of a complete job

About 1 successful job in 150 was listed as failed, because a clone that was added or restarting at the end found no queue.
Counting such clones as succeeded would not cover one that had failed earlier with its host, since a final state never changes.
So the queue stores its outcome in the fork record, and only then releases its workers; otherwise `flockfork wait` could
return first. That adds one read and one write of etcd before the clones exit.
