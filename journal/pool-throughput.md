# The throughput of a full pool

## Problem

No run had had several full-size jobs at once. The targets, for about 250 two-core hosts:

| Case | Target | Measured | Met |
|---|---|---|---|
| Backlog, 20 minutes | The aligners get 85% of the workers' CPU time for tasks that count | 81.5% after the first load; 78.4% from a cold pool | **No** |
| | No job fails | 0 of 222 | Yes |
| 70% load, and a machine dies every 30 s | No job fails | 0 of 51 | Yes |
| | p99 start latency after admission of 1 s | 0.86 s | Yes |
| | The p99 job takes 1.5 times its time alone, apart from queueing | 1.62; 2.26 with the wait for growth | **No** |

Each is one run. The fix for the largest loss came after them, and has run only on a local pool.

## Method

[bench/README.md](../bench/README.md#a-full-pool) defines the workload and the figures. All jobs had `--cores 2`, and every
output had the checksum of standalone minimap2. The reads repeat, since each index has two distinct lanes.

Workers are AMD EPYC virtual machines with 2 cores and 8 GiB, which hold two of the four images. Submitting machines have 8 cores
and 32 GiB; four of them also ran a resident parent. etcd was one member on 3 cores, and used a fifth of one in a sample. The machines
have no cgroup v2 controllers, so clones had no limits. Their network is a tunnel on their own cores. The first TCP connection from a
submitting machine to each of 120 hosts took as long as the second (median 3 ms, at most 55 ms), but those hosts may not have been idle.
Twelve of 248 workers had another kernel, and were left out.

| Build | Commit |
|---|---|
| A | 6bfad67: no queue |
| B | 6a53c49: the queue |
| C | 5b6bb45: elastic forks and delay scheduling |
| D | 6b47088: longer delays for narrow forks |
| E | ca558dc: the limit on standbys |

## Runs

| Run | Build | Workers, submitters | Load | Window, s | Jobs | Share | Outcome |
|---|---|---|---|---|---|---|---|
| 1 | A | 6, 1 | 3 jobs of 2 clones, 4 images | 0–200 | 9 | | A cold host adds about 27 s to a job of 37 s |
| 2 | B | 6, 1 | 3 jobs of 4 clones, 1 image | 60–170 | 6 | 56% | Two hosts idle without growth; 85% of the busy time |
| 3 | C | 6, 1 | 5 jobs of 3 clones, 3 images | 0–240 | 15 | 52% | 16 of 44 clones were cold |
| 4 | D | 64, 1 | 16 jobs of up to 16 clones | 100–200 | 29 | 71% | Loads, and a host that standbys blocked. An idle 65th host is included |
| 5 | D | 64, 1 | Alone, warm | | 5 | | 2, 8, 32 and 200 million reads: 17.3 and 20.3, 18.5, 19.2 and 108.6 s |
| 6 | E | 236, 10 | Backlog of 60 jobs | 70–1270 | 222 | 81.5% | 23.4 billion reads an hour; 22.4 in seconds 0–1200 |
| 7 | E | 236 to 227, 10 | Meant as 70% with faults | | | | Void: the backlog of run 6 was still there. Ended by hand after 250 s |
| 8 | E | 227 to 211, 10 | 420 jobs an hour for 450 s, 16 machines destroyed | | 51 | | Below |
| 9 | 0.3.0 | 183, 8 | Backlog of 24 jobs, cut off after 300 s | 60–300 | 29 | Under 57% | Below |

No job failed in any run. Run 4 counts only its first 320 s, and run 6 also the jobs that finished during run 7.

### Where the time went in run 6

| Use of the workers' cores, without the 2.2% that the hypervisor took | Share, % |
|---|---|
| Counted tasks | 81.5 |
| The clones' decoding and compression, repeated runs (1.1% of the tasks), and the monitor | 5.1 |
| The machines' tunnel, its kernel threads, and their memory monitor | 4.9 |
| Idle | 4.6 |
| `flockforkd` | 3.9 |

The best minutes had 87.7%. The worst after the start had 62.8%: three jobs of 64 clones ran from one submitting machine, which
carried about 3.7 million reads/s, and a third of each of their hosts was idle. Minutes in which a user's backlog ran out, so that
other images were loaded, had 76 to 78% (inferred from the received bytes). 618 of 9,482 clones were cold, 236 of them at the start.

### Run 8

The seeds were chosen for their load alone: 14.8 billion reads an hour, or 68% of run 6's rate for 220 hosts. With 51 jobs, p99 is the maximum.

| | Median | p90 | p99 |
|---|---|---|---|
| Start latency after admission, s | 0.21 | 0.48 | 0.86 |
| Wait for admission, s | 0.0 | 1.8 | 9.3 |
| Mean wait for growth, s | 0.3 | 8.5 | 16.5 |
| Time without both waits, over the time alone | 1.07 | 1.42 | 1.62 |
| Time after admission, over the time alone | 1.15 | 1.62 | 2.26 |

The slow jobs are those of 19 s that got cold hosts, which 232 of 2,227 clones did. Many got them at once and not after a delay.
Either their index was warm on fewer hosts than they needed, or placement took a host with an evicted or partial image for warm; this
was not isolated. The times alone are from run 5's machines, and CPU time per read differed by up to 40% between small jobs.

### Release 0.3.0

Run 9 had run 6's seeds, one file for each mate in tmpfs, and a timeout of an hour. It was too short for the largest jobs to
finish, so it gives only bounds. The lower counts the finished jobs' slices in seconds 60 to 240. The upper takes all the workers' user
time, the daemon's included, for alignment at 58 s per million reads.

| | 0.3.0 | Run 6 |
|---|---|---|
| Million reads an hour for each worker core | 21 to 33 | 49.5 |
| Billion reads an hour, scaled to 236 workers | 10.0 to 15.6 | 23.4 |
| The daemon's share of the workers' CPU time, % | 22 | 3.9 |

## Changes

**Narrow forks wait longer for warm hosts.** A model ran the real `QueuePolicy` with this workload on 250 hosts, with loads of 22 s,
at 68% load and 20 seeds. It predicted 5% cold clones, half of what run 8 had.

| Delay before a cold host | Cold clones, % | p99 slowdown | Mean job time, s |
|---|---|---|---|
| 15 s | 12.9 | 2.29 | 44.2 |
| 30 s; 60 s | 8.0; 3.9 | 2.29; 1.83 | 44.2; 44.1 |
| 15 s since the index last got a host; 30 s | 10.1; 4.8 | 2.29; 2.20 | 43.9; 43.8 |
| 15 s times the warm hosts per clone, up to 8 | 7.6 | 1.61 | 43.5 |
| Both, with 15 s; 30 s | 4.7; 2.3 | 1.45; 1.18 | 43.5; 44.8 |
| **30 s times the warm hosts per clone, up to 4** | 5.0 | 1.54 | 43.1 |

A timer that restarts has no bound, so it was not kept. With a backlog of 20 jobs, no variant gained more than 1.4 points of useful
time, nor did a higher cost of a cold host in the users' order.

**Standbys leave room for a clone.** In run 4 a host refused 208 starts for lack of memory, while it was the standby of two forks.
The queue does not see standbys. A host now limits their images to half of its memory. Some such refusals remained in run 6: about 21.

**No successors at a job's end.** In run 6 a job of 64 clones started up to 27 more, most for about a second. The demand included the
current workers, and the coordinator replaced those that were dismissed before its next poll. Only a unit test shows the fix: a local
pool did not reproduce the fault.

**A job that its submitter limits releases hosts.** The guess was that dismissing a clone after 1 s without a task covers this. But
tasks went to the clone with the fewest, so all were partly idle and none for 1 s. While forks wait, tasks now fill the oldest clones
first, and a job whose consumer is behind does not grow. On 8 local hosts with a consumer that needed 5.5 of them, the job kept all 8
before. Now it gives 2 to a waiting job, and writes as much (1,288 against 1,287 MiB in 50 s). Idle time in the undisturbed minutes of
run 6 was about 2%, so this could gain 2.5 points at most, which leaves 84%.

Not tried: larger first tasks (the daemon takes 6% of a small job and 2.3% of a full one), and placing an index by its demand
instead of by the next free host.

## At 1,000 hosts

These are extrapolations. Run 6 aligned 49.5 million reads an hour for each worker core. A thousand two-core hosts would do 99 billion,
or 495 jobs of 200 million reads against the 300 that are needed; four-core hosts twice that, if the share holds. Release 0.3.0 would do 210 to 330. The hosts are not the
first limit. Each 8-core submitting machine feeds about 130 two-core hosts, so the pool needs at least eight that are evenly loaded.
Each user's index needs 64 warm hosts, so 2,000 image slots serve at most 30 of them.

## Mistakes

- The first measure of the wait for growth used each clone's first counted task, which made a cold host's load look like queueing.
- A queued job has already written its SAM header, so run 6 took every job for started and withdrew none. That cost run 7.
- The pool was to be halved for a longer run of 0.3.0 and a run of the fixes. Removing machines one by one was too slow, and used up their time.
