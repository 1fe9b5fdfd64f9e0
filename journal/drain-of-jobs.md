# Draining a host out of its jobs

`drain` waited for whole jobs, and a cloud gives 30 s of notice. Suspending the clone alone does not help: a host that then vanishes
takes its sorted runs with it, which are its share of all finished alignments.

| Option | Cost |
|---|---|
| Treat the drain as a loss, and recompute | For a quarter of the hosts, 1.34 times the job, against 1.16 for their capacity |
| A task moves the files, and the controller renames them | Names are in summaries, slice tables, part receipts, the collation and queued tasks. Each needs a new state |
| Two copies of every run | Each job pays for a rare event |
| **The daemon copies its job files to successors, and readers' daemons ask those first** | One etcd key for each drained host, and one watch for each daemon that reads job files |

Only the last was built. File IDs are random, so the copies keep their names, and no job knows of the move.

- The key is only a hint. A reader gives the successor half of its timeout, and asks the original host after a failure or a missing file.
  So the key can be written before the copy, which it must be: the jobs' renewals have to reach the copies within 60 s.
- After a copy, the host reads from etcd that the successor is not draining. A later drain of the successor then includes the copies, and
  readers follow the chain. Otherwise the host removes that successor and copies its files to the others.
- A clone gets 10 s to finish its tasks. It stays if no other host could run it, or a drain of all hosts would wait for ever.
- The key is outside the host directory's prefix, because earlier daemons take any other key there for a host.

The first version sent all files to one successor, which then served twice its share of the shuffle. Now a file goes to one of up to eight, by rendezvous hashing of its ID,
so the failure of a successor moves only its files. A read is split by successor, and follows their own drains recursively. The first version asked only the end of the chain
and the original host, so it missed the files of a successor that was still copying them.

A detached job's controller and launch move by the existing takeover: the watchdog ends the epoch 6 s after it has seen the drain, which counts as a fault of the pool, and the successor
reads the result logs. It discards the running tasks of all hosts. Handing over a live controller would keep those, but needs its whole state in a message.
The job stays unless two hosts are ready and one of them has the image, or it would start on the draining host again, for ever.

Not moved: an attached job's controller, and the result log. A controller that takes over after the host is gone repeats that host's tasks.

## Figures of the first version

It also probed all hosts of a job at once, every 0.5 s.

`bench/jobs/time_failures.py`: 12 clones on one machine without spare hosts, 400 tasks of 3.6 s, a sleeping aligner, checked outputs.

The first column has one run for each case. The second was measured beside a test suite, at a load of 80 on 32 cores. No job failed.

| Case | Seconds, and ratio to no fault | On the loaded machine | Recomputed tasks | Target |
|---|---|---|---|---|
| No fault | 63.0 | 64.9, 66.0 | 0 | |
| One host is lost after 30 s | 70.9, 1.13 | 71.5, 71.8: 1.10 | 15 to 16 | 1.1 |
| After 58 s | 70.6, 1.12 | 72.0: 1.10 | 30 | 1.1 |
| Three hosts are lost after 30 s | 84.4, 1.34 | 86.2, 86.5: 1.32 | 45 to 48 | 1.5 |
| After 58 s | 84.9, 1.35 | 87.8: 1.34 | 90 | 1.5 |
| Three hosts are drained after 30 s, in 3.7 to 4.2 s, and then lost | 73.9, 1.17 | 75.1, 75.1: 1.15 | 0 | 1.16, their capacity |
| All daemons restart in turn | 68.4, 1.09 | 70.6, 72.3: 1.10 | 0 | 1.2 |
| At once | 70.9, 1.12 | 76.4, 78.0: 1.19 | 0 | 1.2 |

One lost host misses its target. Eleven hosts need 1.09 times the job for the work of twelve, and the other 2.4 s are less than one task.
The merge lasts about a second here, so no case has its fault in that phase.

A daemon with one clone had about 41 threads, an idle one 19, and a worker 4. A busy pool of 1,000 hosts on one machine thus still needs
more than 32,768 process IDs.

The first two versions of the benchmark were wrong. Task sizes grow with their index, so evenly spread sleeps gave 34 tasks of up to 40 s, and
one lost host cost 1.45 times the job. With 400 equal tasks the job took half its planned time, because workers add slots while cores are idle.
