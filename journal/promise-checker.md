# The promise checker

The problem: the fault tests of each component are written by its author and share its blind spots.
The checker was written from the requirements, `flockfork.h` and `docs/`, without reading `src/` or `proto/`.
For each later release another model drew the list of promises again, and also read the changes.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where guests record | Their standard output, through `flockfork logs`; messages to the parent; a file that each event opens and closes | The file. The other two pass through the system under test and vanish with a wiped host, which is when the record matters. An open descriptor would make the process unforkable |
| What a page should be | Digests taken by the parent; a model that the clone inherits | The model: a seed and a list of edits. It also covers the clone's own writes and nested forks, and names the wrong byte. Its digest is compared with the parent's, in case the model's own page is stale |
| How to see an unlisted clone | Code after `ff_fork`; a second thread | A second thread that records when its network namespace changes. A spare that ran other threads without returning from `ff_fork` would be invisible otherwise. The same thread writes a counter round 64 pages, which tests that the fork instant is a single instant |
| What a fault excuses | Everything during a fault; only errors and delays, per fork and per host | The second. The rule "an attempt fails only for a cause" would say nothing otherwise, because some fault is active nearly all the time |
| Durability with many wipes | Guess the re-replication time; one wipe per episode | Episodes of 30 s, each audited and emptied. The promise is "any one host", so every lost result is a violation |
| Leaked reservations | A metric; forks that need every slot | The forks: H hosts each fork onto the H-1 others with `max_clone_count` = H-1. It trusts no counter |
| Clocks of separate machines | Assume a bound; measure it | Each host exchanges 20 UDP probes with one server before and after the run, and its times are shifted by the result. The offsets ranged from -225 to +56 ms, and 13 ms of error remained |
| Files that a removal cannot reach | Wait the 7 minutes that the disk audit may take; age the files and restart the daemon | The second. It takes seconds, and the count of such files is in the coverage line |
| Mapping calls | More edits in the workload's model; the parent's kernel as the reference | The kernel. `random_mappings` makes the same calls in a parent and its clone, so it needs no model of `mremap`. It found in minutes what 20,000 forks of the workload had not |
| What a fault excuses in a job of `map` | Any fault in the pool; only one of etcd, the submitting host or the parent's host | The second, for backlog episodes. The first had excused nearly every failed job, since some fault is always active. The `workers` schedule spares etcd and most parents for the same reason |
| Capacity and clone hosts of jobs whose programs cannot record | The daemons' counters; start and end times from `inspect`, against the request that the client recorded | The second, for successful attempts only: a lost attempt's recorded end is seconds late |
| The queue's order | A model of the policy; only equal requests of one user | The second. A model would repeat the implementation. Shares and backfill are left to the policy's simulation |
| Testing the checker | Edited histories; a defective library | Both. Linker wrappers corrupt a real clone, which tests the guest's detection. Edited events cover the other rules in milliseconds |

## What it found

| Finding | How | Cause |
|---|---|---|
| The parent never returned from `ff_fork`, and spun | No fault. A `timeout_ms` of 3, in the first 63 forks | The deadline expired in mid-capture, and the call returned 1 in the parent. Fixed |
| `flockforkd` aborted with `std::out_of_range`, three times in about 6,000 forks | Mixed faults | A clone shell was killed while its `/proc` file was being parsed. Fixed |
| The standby filled at a constant 100 Mbit/s | 70 machines, with clones that fault rarely | 151,380 of 787,979 pages after 49 s. A local pool with three clones had filled 512 MiB in 5 s, so only the separate machines showed it. A bug in the rate estimate. Fixed: 3 GiB now fills in 54 s there |
| A barrier call that timed out was counted, and a receive that timed out consumed a message | The short seeded episode, once, after over 10,000 forks of longer runs had missed it. A host was paused within 20 ms of a barrier call | The library gives up 2 s after the timeout, and the daemon then still serves the request. `test_late_replies.py` reproduces both. Fixed |
| Every nested fork of the workload killed its clone | One violation in about 2,000 forks with faults, which excused the other cases; the coverage line had almost no nested fork | A new check for fork advice in descendants fired although the workload gives none. The suite now has a nested fork without faults |
| One thread read zeros after it moved a range and at once moved a range that spanned it | `random_mappings`, 1 of 60 programs; then 3 of 3 with three calls | The second event was applied to the oldest layer only (`address-space-tracking.md`). Fixed |
| One thread read image bytes where a growing `mremap` had replaced a moved range, and 15 to 38% of its programs failed as "threads remapped" | `random_mappings` | The same layers. A process with one thread now bypasses them: 603 of 603 programs pass. With an idle second thread, 85 of 603 fail in that way and none reads a wrong page |
| Growth of a file mapping read zeros | `random_mappings` | The image lacks those bytes. It now fails the attempt |
| In a clone's clone, `MADV_DONTNEED` on a file mapping gave zeros | `random_mappings` with two forks | The second capture saw anonymous memory. Fixed |
| An empty directory outlived `flockfork remove` | The search for leaked files, once it looked at the right directories | `map` had freed the replica, so no record named that host. Fixed |
| A superseded attempt received five messages that another had sent 3.7 s after its own successor started | 70 machines, one of 498 forks. Both were on the minority side of a partition, which the local pool cannot make | A host fences messages by its own view of the fork, and neither had learned of the restarts. Fixed (`message-fencing.md`) |
| `ff_fork` held its reservations and failed at its timeout, although the missing host was back after 1.5 s | The first attempt to force a repeated restore | After a retry, hosts that were reserved but not yet restoring counted as progress, so no further retry followed. Fixed |
| A `map` job succeeded although a clone's child had written a file through a symbolic link or `/proc/self/cwd` | 30 shell commands against the new check of child processes; 4 got through | The check compared paths as text. Fixed (`map-file-output.md`) |
| `ff_join_clones` returned 3, and clones 4 and 5 then ran and committed | A backlog, in about one episode of three. It needs no fault | A growth round that was under way appended its clones after all others were final. The write now requires a running clone's record to be unchanged |
| A fork stayed `queued` after its `ff_fork` had failed | A backlog, when the timeout expired while etcd had no quorum | The abort had one second and then relied on the janitor, but the election had renewed the host's lease. A `PREPARING` record had the same flaw. The daemon now keeps trying |
| Two running clones of one fork shared a host | `check_fork_width`, once in about 2,000 jobs | A restart took a host that the queue had granted for growth, and the growth round trusted the grant. Fixed |
| A restart of a resident parent's daemon failed its queued jobs; a killed snapshot was reported as a shortage of hosts; 5 of 718 successful jobs had a clone that failed with the end of the queue | No rule. A table of all error messages by the faults that overlapped them | Each had an excuse by the letter of the documents |
| A job waited for ever after the loss of its snapshot and its only clone | The backlog episode of the test suite | Restores that timed out counted as a shortage of hosts, which an elastic fork outwaits. Fixed |
| A daemon aborted inside gRPC as a peer shut down | 12 machines, once in three runs. It showed as 32 jobs that failed without a recorded fault | gRPC's retry filter dereferences the status of a stream that ends without one. A mock server gives the same assertion with a `HEADERS` frame, but not with an empty `DATA` frame. The filter is now off |
| A clone got 64 KiB every 3.2 s for minutes after all faults had ended | `repeat-mixed`, once. The parent's host was paused for 6 s and then cut off | Inferred from the logs and the record: a filling standby stayed listed before a newer, complete one, and only the first serves. A unit test reproduces that order, but not the slow faults. Complete copies now come first |

The random workload never saw a wrong page, a zeroed page, a duplicate ID, a lost result, a doubly
counted result or a wrong output of `map`.

## Results for 0.4.0

A job is a run of `flockfork map` or of Python's `map`. Local pools have 9 hosts. The 12 separate machines have two cores
each, and ran a backlog for 6 minutes while daemons and etcd members were killed, paused and restarted. Each of those runs also
had one partition of 4 against 8, and six links at 20 Mbit/s with 5% loss, reordering and duplicates. All faults were recorded, so
every rule applied.

| Commit | Pool | Faults | Forks of the C workload | Correct jobs | Failed jobs | Pages verified | Violations |
|---|---|---|---|---|---|---|---|
| `fff5421` | 12 machines | 126 | 166 | 492 | 129 | 0.6 million | None |
| `b2988cc` | Local, 38 episodes | 927 | 1,644 | 1,745 | 434 | 22.6 million | The slow clone |
| `b2988cc` | 12 machines | 146 | 163 | 503 | 189 | 2.5 million | The abort in gRPC |
| `87cff64` | Local, 24 episodes | 565 | 865 | 894 | 236 | 16.9 million | None |
| `87cff64` | 12 machines | 137 | 189 | 535 | 138 | 2.9 million | None |

At `87cff64`, 36 faults hit the queue's evaluator, 1,326 forks waited over 1 s, 475 grew more than 1 s after their admission, and 67
jobs succeeded in a second fork. Of its 138 failed jobs on separate machines, 106 found their own daemon down or lost it, 31 reached
their queue timeout of 1 or 3 s, and one had no ready clone host. Each violation at `b2988cc` appeared once in all runs, so the clean
runs say little about those two fixes; their unit tests do. Images had at most 160 MiB, and clones had no cgroup limits.

## Wrong guesses

- The abort looked like a member lookup after an isolation, because both first cases followed one
  and the index was 4. It was in the restorer, and unrelated to the fault. The backtrace took one
  preloaded signal handler, and should have come before the guess.
- Faults of up to 12 s almost never hit the commit of a fork: 6 of 741 calls lost their daemon. The
  `rapid` profile raised that to 88 of 3,625. Only about 3% of those had committed, so that window was
  also hit by hand, by pausing etcd and a clone's host around the commit. The library asks the
  restarted daemon for the outcome, and both outcomes were reported correctly.
- A parent keeps its handle after `setuid`. A test called that a hole, but the daemon authorizes the
  member's process, like an open file. The test was dropped and the behavior documented.
- Forks that seemed stuck after the faults had ended were waiting out `restart_timeout_seconds`.
- A scan in which all clones read the same shuffled order is one fault at a time, not 64. It moved
  26 MiB in 5 s, so the first attempt to cut the power at 30% delivery did so at 3%.
- On separate machines a second, redundant audit was ended by SIGTERM, and the checker reported its
  seven interrupted commands as violations. The complete audit of the same forks had none.
- The audit listed the forks once, after the last parent had exited. A clone that outlived its parent
  then made a nested fork, which the checker reported as missing from the listing. The audit now
  repeats until the listing stops growing; the rule is unchanged.
- A clock error of 0.1 s was assumed for separate machines, and one barrier then appeared to open
  107 ms early. The same history had messages that arrived up to 203 ms before they were sent, and
  176 ms for that host, so the bound was wrong. With 0.25 s there was no violation.
- The search for leaked files passed for a whole release without seeing a file: with `--disk-mib`, the
  data directories are mounted only in the pool's namespace. It now fails unless it finds files before
  the removal.
- When hosts began to quarantine replicas without a commit, the search for leaks accepted every such file.
  That hid a leak, which a review found: a kill during a commit. It now also requires that the clone's host
  never reported the exit.
- The workload's results were random bytes, so no stored result was compressed, and its images ended at
  the 32 MiB that the cache copies on arrival. Neither path was covered until the workload changed.
- A parent died of SIGHUP while its host was paused, once in 2,126 forks, and `check_parents_survive` reported
  it. The checker ran in the background, and its shell had exited in that second. Three `sleep` processes
  started in the same way gave the same result: only the stopped one got SIGHUP. The rule is unchanged, so
  keep the checker's shell alive.
- Restarts after a partition seemed to take 4.8 to 7.5 s, counted from the command that made it. Counted from
  each host's last answered UDP probe they take 2.6 to 3.4 s; the command itself takes up to 5 s.
- "Restart after a fault" counts from the attempt's last event. It showed 24 s for a clone that had
  been waiting for a lost page source long before its host was cut off, and 0.1 s for one that kept
  running behind a partition. Published restart times count from the fault.
- Five rules for fixed forks fired on documented behavior of elastic ones: a dismissal, a queue timeout, a join
  after an abort, a restart that waits until the queue ends, and growth onto a host after its drain. Each
  exception applies only to elastic forks and has a condition of its own, such as the elapsed timeout.

## The isolation rule fired without a leak

`check_reuse_isolation` demanded that a new user's first fork reuse no byte. Once in about 130 such forks,
three clones each reused 2.1 of 21.9 MB, after several hosts had failed during that `ff_fork`.

A coordinator that is short of hosts returns its reservations and retries. A host that had already been
restored then opens the image again, and finds that user's own startup pages in the cache. That turns on
offers, which also match the pages that repeat within the image. To prove it, one of three hosts was kept
from receiving pages and its clone was killed during the restore, three times on a 22.9 MB image:

| Pool | Reused on the hosts that were restored twice | On the host that had received no page |
|---|---|---|
| No other user has ever forked | 1.0 to 2.8 MB | 0 |
| Another user has forked the same image | 1.0 to 1.4 MB | 0 |
| For comparison: that other user forks again | 21.5 MB | 21.5 MB |

| Replacement | Verdict |
|---|---|
| Exempt forks whose start overlapped a fault | Less strict: most forks of an episode overlap one |
| Allow the size of the startup pages plus the repeated pages | A tolerance, which depends on the prediction of startup pages |
| Probe only after the faults have ended | Exact, but checks nothing under faults |
| Exempt the hosts that the coordinator restored twice | Chosen. `inspect` lists them, the recruiter and not the cache supplies the list, and every other host of the same fork must still reuse nothing |

`test_repeated_restore.py` covers the exempted path: a host that is restored twice, but received no page the
first time, must reuse nothing.

With a build in which all users share one partition, one `mixed` episode reported both of its new users'
forks (8 clones), although faults overlapped both. That test failed too.
