# Making the checker as strict as the promises

The promise checker reported no violation for 0.4.0, while testers (models) found many bugs. A review by a model
listed where it excused more than a promise does (T4 to T17), and which tests had lost their workload (T21).

## Removed excuses

Each test is in `tests/promises/test_excuses.py`, and has a history that the rule accepts and one that it rejects. The
rejected history of each row was also given to the previous rules, which accepted it. T9 and T10 were not compared in
that way, because they are not rules over a history.

| Label | The checker accepted | Now | Test |
|---|---|---|---|
| T4 | A fault up to the audit, long after the fork's end | It must begin before the attempt's `ended_at` | `test_attempt_fails_only_by_a_fault_that_concerns_it`, `test_listed_clone_is_absent_only_by_a_fault_that_concerns_it` |
| T4 | A fault that had ended 10 s earlier | 3 s plus its duration, at most 10 s; 0 for a killed snapshot | The same |
| T5 | A fault of one etcd member | Two members at once, or 3 s without a write | The same, `test_restart_is_omitted_only_without_pages`, `test_job_survives_restarts_and_faults_of_other_hosts` |
| T5 | The loss of the parent's host despite a complete standby | Not if `inspect` showed the standby before the fault | The same, `test_job_with_a_complete_standby_survives_its_resident_parent` |
| T5 | Any fault for a nested fork | The two parents' hosts | `test_nested_fork_is_not_excused_by_an_unrelated_host` |
| T6 | Two restarts, 10 s of downtime, a restart within 2 s of the fork, any restart for `--parent` | None of these | `test_job_survives_restarts_and_faults_of_other_hosts` |
| T6 | Any error with "is draining"; outside backlog episodes, any fault in the pool for a job | A job that has not forked, on that host, during that drain. Every job records its request | `test_drain_excuses_only_the_refusal_of_a_new_job_on_its_host` |
| T7 | A refusal while the clone hosts had any fault | Removed earlier, in 6a5ccbe | `test_job_failure_needs_a_cause` |
| T8 | Every failure of a fork with a kill or a late join | Only attempts that end after the kill, or 2 s after the last output | `test_queue_ends_its_clones_only_2_s_after_the_last_output` |
| T9 | Leftover files after they were aged and the daemon restarted | The full check waits for the periodic audit | An option, `--accelerate-disk-audit` |
| T9 | A quarantined replica by the daemon's own counters | It also needs a fault of one of the clone's hosts | `test_replica_stays_in_quarantine_only_after_a_fault` |
| T10 | "threads remapped" beside an idle thread; 3 seeds | The same calls must then succeed without `MREMAP_DONTUNMAP`; 10 seeds, and 3 on the emulator | `test_mapping_calls_act_as_in_the_parent` |
| T11 | Any `-EAGAIN`; `-ETIMEDOUT` after half of the timeout; a return 2 s late | A cause for the shortage; the whole timeout; 0.5 s | `test_fork_fails_only_at_its_timeout_or_for_lack_of_room` |
| T12 | Either verdict after any fault of the parent's host or an etcd member | Only if the daemon ended before it could reach etcd | `test_completed_queue_is_listed_as_failed_only_if_its_daemon_ended`, `test_successful_job_is_listed_as_failed_only_if_its_daemon_ended` |
| T13 | Failed attempts beyond a host's capacity or on a sibling's host | They count until their last event | `test_failed_attempt_occupies_its_host_until_its_last_event` |
| T13 | Restarts, and clones of `map`, on a draining host | All attempts of all forks. No successful one may outlast `drain` | `test_draining_host_gets_no_restart_and_ends_idle` |
| T14 | Overtaking by 2 s, with clone hosts, or after any earlier fault | 0.5 s; clone hosts are compared; only faults from the overtaking on | `test_older_job_is_overtaken_only_on_a_host_that_it_cannot_use` |
| T14 | A dismissal that spared only a failed clone | The spared attempt must not have ended | `test_dismissal_spares_a_clone_that_has_not_failed` |
| T15 | Any errno after any fault; any error of an inherited file | The documented ones, for the hosts that the call needs; none | `test_fault_excuses_only_its_own_errors`, `test_no_fault_excuses_an_error_of_an_inherited_file` |
| T15 | Every SIGKILL | A planned one, or a kill of the host or attempt | `test_sigkill_of_a_parent_needs_a_kill_of_its_host`, `test_sigkill_of_a_child_needs_a_cause` |
| T16 | Any host in `repeated_restore_hosts`; every restart | The history must show a cause for the second restore; a restart is checked if its host cannot have had pages | `test_repeated_restore_excuses_reuse_only_with_a_cause`, `test_restart_reuses_pages_only_on_a_host_that_had_them` |

## Remaining excuses

| Excuse | The promise that allows it |
|---|---|
| An attempt fails after a fault of its host, the parent's host or etcd | guarantees.md, "An attempt fails only by...". A standby does not cover a slow or lossy link, since the host is not lost |
| A standby does not save the clones of a standalone queue | tasks.md: "They fail if its host is lost" |
| A dismissed clone of a standalone queue is ended after 2 s. This one is new: the excuse of T8 had covered it | tasks.md: it "has 2 s to exit". `test_dismissed_clone_gets_2_s_to_exit` |
| An attempt's `mremap` fails it at the instant of a collapse. This one is new too: it occurred once in about 400 episodes, and without a fault | paging.md, "Address-space changes". `test_race_with_a_collapse_excuses_only_an_attempt_that_moved_memory` |
| An elastic fork's restart waits until the queue ends; its lost hosts, task crashes and orderly restarts cost no attempt | tasks.md, "Elastic forks" and "Failures"; guarantees.md |
| A job fails after any fault of its own host other than a restart of the daemon | guarantees.md: "or by a fault of etcd, its own host or its parent's" |
| `imap`, and a job that has not forked, fail with their daemon | guarantees.md: "A job that has forked survives..., except for `imap`" |
| A new fork on a draining host is refused | commands.md, `drain` |
| `ff_fork` times out or lacks hosts during a fault of any host | guarantees.md promises success only if a needed host recovers in time |
| `ff_fork` is late while its daemon or etcd does not answer | api.md, `ETIMEDOUT`; guarantees.md: "unless a fault leaves the outcome of the commit unknown" |
| A message takes over 1.5 s during an election or the fault of one etcd member | guarantees.md: faults "cost time". No error is excused |
| A later job starts first while another host has a fault | queue.md: after a failed start, a fork "waits again" |
| A move fails beside an idle thread after `MREMAP_DONTUNMAP`; the fork depth is limited with `MADV_WIPEONFORK` | paging.md, "Address-space changes". Of 40 seeds, 3 or 4 fail with that flag, and none of 80 without it |

No promise allows the following. They are limits of what the record shows.

| Limit | Reason |
|---|---|
| A successful job may be listed as failed if its daemon ends before it reaches etcd | Jobs finish without a quorum, so the outcome is then only in that daemon's memory. Waiting for etcd would break that promise instead |
| 3 s without a write count as a fault of etcd, even with two healthy members | The probe talks to etcd alone, so it measures the machine's disk and CPUs, and not a daemon |
| A standby that completes within 0.3 s of the fault is not known | The checker inspects the host's forks that long before the fault |
| A job that names no fork and wrote nothing counts as forked only `--slack-seconds` after its record's creation, and a piped one not at all | The record precedes the return of `ff_fork`, and a piped job has no label |
| A host counts as possibly full if `max_clone_count` other forks ran, or one where memory is limited or the timeout is below 5 s | No record shows reservations, or that a host declined colliding forks |
| Most restarts may reuse pages | No record names spares or former standbys |
| The test suite has a tolerance of 2 s, and accelerates the disk audit | Other tests load the machine, and the audit can take 7 minutes |
| An episode whose load average exceeds the number of CPUs has that tolerance too | At a load average of 130 to 200 on 32 cores, three calls of `ff_fork` with short timeouts were 0.5 to 1.14 s late. The bound of 0.5 s has not been run on an idle machine |
| `--external-faults` excuses every error | Faults on separate machines can be recorded instead; docs/guarantees.md has the format |

## After the audit

An [independent audit](checker-audit.md) found that only T6, T7 and T10 are closed completely, and seven excuses that no promise allows.
The changes below were replayed on about 750 recorded episodes, and rejected none that had passed.

| Excuse | State |
|---|---|
| Claims that end after any fault of the parent's host | Removed: it needs a kill of that host. `test_claims_do_not_end_with_the_daemon_of_a_running_parent` |
| The end of any dismissed clone | Removed: it needs a standalone queue |
| `-ENOSPC` and `-ETIMEDOUT` after any fault | `-ENOSPC` needs a full disk (`test_enospc_needs_a_full_disk`). A fault of any host during a commit, send or read still excuses `-ETIMEDOUT` |
| Overtaking in the queue | A drain counts only for a host that the older job can use. The fault of one etcd member still excuses it |
| An omitted restart after any earlier fault of etcd, or of a parent's host without a complete standby, even a short one | Remains. Such a fault also excuses the fork's later failed attempts and calls |
| `-EAGAIN` before the timeout during a fault or drain of any host | Remains |
| `-EAGAIN` at a timeout below 5 s beside another fork | Remains |

These remain too:

- A failed attempt may outlast `drain`, because its recorded end can be late (T13).
- Restarts may reuse pages if `ff_fork` took over 50 ms, which exempts most (T16).
- The guests of other tests still fork with a timeout of 60 s (T11).
- The suite's episodes last 4 to 15 s, with one seed, 6 hosts and at most 24 MiB (T17).

These are loosenings:

- `check_clone_list` accepts an empty list from an `inspect` that began before any member started. Only the new inspections before a fault can be that early.
- f373b1d suppresses calls from `libabsl_strerror.so` under ThreadSanitizer, and makes `TimedStream` keep its stub to avoid a report about gRPC's channel.
  Both reports came from synchronization in uninstrumented libraries.
- An episode of the suite is an expected failure if it shows only [one open leak](bugs/abandoned_nested_capture_leaks_its_clone.md).

## New faults

| Fault | Profiles | Injection |
|---|---|---|
| A partition between two hosts, in one or both directions | `compound`, `sort-compound`, `backlog-compound` | nftables in each host's namespace |
| A pause of 3 to 6 s, and a second fault within 1 s | The same | |
| A stalled disk under etcd's leader | The same | `strace` delays each `fsync`. A frozen loop device needs privileges that a container can lack |
| Rolling drains with reboots | `drains`, `backlog-drains` | |
| A host is drained, forgotten and replaced under another name | `replacements` | A second replacement restores the name. `check_forgotten_hosts` is new |

Every job now runs in its host's network namespace with `FLOCKFORK_SOCKET` alone, and `map`, `--sort` and resident
parents run as three users in every profile. The schedules of the earlier profiles and seeds are unchanged.

## Changed workloads (T21)

| Change | Finding | Now |
|---|---|---|
| 2e14c42 delayed a link's recovery | The original demanded a rejoin *before* the host has caught up, although protocol.md also lets it rejoin "when it has caught up" | The original workload is back as `test_removed_host_rejoins_the_group_if_its_link_recovers_at_once`, which accepts either. The replacement stays |
| bbbd2ab killed the `map` command | The original counted two queued forks, but a surviving command must fork again | Both cases run. The lost fork must leave the queue, by its ID, and the surviving command must deliver its output |
| 83d79d2 sent pages in the repeat-fork test | The fake sends only missing pages, and the test still demands exactly three. Fetching them without a fault had moved to the transport, where no test covered it | `RepeatForkFetchesTheChangedPagesWithoutFaults` |
| dea3cfc changed 18 steps to 34 in `queue_policy_test.cc` | The same commit changed the documented wait from 5 to 10 s per GB. For 3 GiB that is 16.1 and 32.2 s after step 1. The test demands equality, before and after. No other bound in the file's history was loosened | Unchanged |
| 73e7d50 no longer required a finished `backlog` job | It was weaker | The original modes and assertions are back. The window grows from 1 s until a job has output, because a backlog now withdraws the others |

## Results

**The full check of docs/guarantees.md was not completed**, in either form. It needs several hours, and the machine's 32 cores were shared, at a
load average of 100 to 600. Instead, 59 single episodes ran while the system and the rules changed, as
`python3 -m promises local DIRECTORY --seed SEED --transport T --profile P --forks 1 --accelerate-disk-audit`.
Seed `b` had `--hosts 7 --jobs 5 --image-mib 24`. Seed `f` had 6 hosts for 12 s, and waited for the periodic disk audit, which deleted five files.

| Seed | Fan-out | Profiles without a violation |
|---|---|---|
| `b` | multicast | `backlog-drains`, `compound`, `resident-mixed` |
| `b` | relay | `drains`, `partial`, `replacements`, `sort-compound` |
| `c1` | multicast | `backlog-compound`, `backlog-mixed`, `backlog-workers`, `compound`, `drains`, `mixed`, `partial`, `rapid`, `repeat-mixed`, `repeat-partial`, `resident-mixed`, `resident-partial`, `sort-mixed`, `tasks-mixed` |
| `c1` | relay | `backlog-compound`, `backlog-workers`, `compound`, `mixed`, `partial`, `repeat-mixed`, `repeat-partial`, `resident-mixed`, `sort-mixed`, `tasks-mixed` |
| `d1` | multicast | `backlog-compound`, `backlog-drains`, `backlog-faultless`, `backlog-partial`, `backlog-workers`, `partial`, `rapid`, `replacements`, `resident-partial`, `sort-compound`, `tasks-faultless`, `tasks-mixed` |
| `d2` | multicast | `backlog-mixed`, `backlog-partial`, `rapid`, `resident-partial` |
| `f` | relay | `drains` |

| Seed, fan-out and profile | Violation |
|---|---|
| `c1`: `backlog-partial` on both, relay `backlog-mixed` | [`-EINVAL` for an aborted fork](bugs/aborted_queued_fork_gives_einval.md). Fixed |
| `c1` relay `rapid` | [`-EACCES` from a starting daemon](bugs/starting_daemon_denies_access.md). Fixed |
| `c1` relay `resident-partial`, `d1` multicast `backlog-mixed`, `d2` multicast `backlog-compound` | [A job failed around its first fork](bugs/job_fails_around_its_first_fork.md). Fixed |
| `c1` relay `drains`, `d1` multicast `compound` and `faultless` | `ff_fork` was over 0.5 s late on the overloaded machine. The tolerance is now 2 s there |
| `b` relay `backlog-compound` | The rule lacked the dismissal's 2 s |

Two further episodes of 90 s had only stalls of the leader's disk. One showed that the rule did not recognize a second wording of the queue timeout.

The suite's 27 episodes failed in three of their first eleven rounds: twice by the job's first fork, and once by the race with a collapse.
They then passed 15 rounds in a row, the last 10 with the guests of all users. Under ThreadSanitizer they were not repeated ten times: with
an earlier build, three of five rounds failed, by the two false reports, the open leak, and an episode without a task output.
With the build of 6c03aaf, two rounds passed, one of them with the open leak as an expected failure.

Until late in this work, the suite's guests of users other than root had exited at once, as they did for 0.4.0: they could not write their
history below pytest's private directory. A rule now reports that.
