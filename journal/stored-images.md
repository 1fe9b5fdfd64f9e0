# Stored images

## Problem

Each job of a resident parent captured it again and compared its memory: 0.55 s at 3 GB and 1.5 s at 12 GB. The loss of the parent's host failed its
queued jobs, and a job of 1,000 reads restored as many clones as `--clones` allowed.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| An attached parent's launch | `serve` asks the daemon for it | The fork loses member 0, and needs a second path for the capture after a restart |
| | The shim calls `ff_fork` as before, and the daemon skips the capture | Chosen. Each launch gets a new instant for served files |
| Replicas | Files and calls of their own | My first plan. It would have repeated hashing, `fsync`, failover and the merging of two damaged copies |
| | The image file is a result whose fork ID is the image's ID | Chosen. A page is hashed twice: a cold job on 1 GiB of random bytes took 3.3 s, and 2.0 s from a snapshot |
| Lifetime | A list of users in the image's record | A burst of jobs would contend for one key |
| | One key for each pin, and one that every pin rewrites | Chosen |
| A replica without a record | Delete it | A restore of etcd would destroy a confirmed image |
| | Quarantine it unless it has a tombstone | Chosen, as for results |
| Loss of the launching host before a standby is complete | The other replica joins the running fork | Needs a new kind of standby |
| | The coordinator abandons the fork, and the job forks again | Chosen |
| A queued job whose attached parent is lost | Launch from a host's cache | The cache has no descriptor, and may lack pages |
| | Use any successor with equal command and files | Written first, and wrong: the environment or a pipe can differ, and one output would mix two parents |
| | The same, only if no clone of the job has started | Chosen |

## Python's `map` keeps its process

It forks again after the loss of its daemon or of the snapshot, and both end the image on the parent's host. Clones' hosts have only the pages that they have read. An image that
survives both is a full copy of the parent's memory, made for every call, whereas the retained process shares its pages. So I left it.

## Measurements

`bench/resident_latency.py`, medians of 15 jobs of 1,000 reads with a program that copies its input, in ms. The pool had 6 cores of a VM with a load average of 20 to 60.

| Parent | `--clones` | Fork | Job |
|---|---|---|---|
| Attached, 100 MB | 1; 2; 64 | 22; 26; 30 | 179; 175; 203 |
| Attached, 6 GB | 1 | 30 | 217 |
| Detached, 100 MB, two runs | 1 | 22, 18 | 196, 182 |
| Detached, 12 GB, two runs | 1 | 46, 47 | 245, 255 |

The part that grows with the size is in the restore, mostly the page tables of the mapped image.

- A watcher of a fork paused 20 ms after each read, which delayed the end of each job. The pause is now 1 ms for each member. The job with one clone took 194 ms before.
- A job that started with 2 of 64 clones still ended with 5. Before the first output, the queue assumes tasks of 1 s. Such a fork now waits 200 ms before it grows: 210 ms became 203.

With 1 GiB of random bytes, a clone's host received 8.8 MB after a restart of all daemons for an attached parent, nearly all of it digests. For a detached one it received 0.6 MB, and 0.7 MB after a reboot.
