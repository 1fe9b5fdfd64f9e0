# Making the checker as strict as the promises

The promise checker reported no violation for 0.4.0, while testers (models) found many bugs. A review by a model
listed where it excused more than a promise does (T4 to T17), and which tests had lost their workload (T21).

The rules were narrowed four times: at first, after each of two independent audits, the [first](checker-audit.md) and the [second](checker-audit-2.md),
and [once more](#the-fourth-narrowing) for unrelated faults.

## State of each entry

Each named test is in `tests/promises/test_excuses.py` or, if marked with †, in `test_excuse_scope.py`. It has a history that the rule accepts and one
that it rejects. The rejected one was also given to the previous rules, which accepted it: those of 0.4.0, or for † those of 49fa2ed.
"Closed" means that only the excuses of the next section remain.

| Entry | State | What is now rejected | Tests |
|---|---|---|---|
| T4 | In part: closed for faults after the failure. A fault during an attempt still excuses its failure however long before it has ended, and an ended fault of a message's hosts excuses its loss. FORK-11 and MSG-1 allow both | A fault after the failure. A fault that had ended before the attempt or call, unless it can have ended the snapshot, the queue or member 0. An omitted restart after a fault that is shorter than `source_timeout_seconds`, or one of etcd | `test_attempt_fails_only_by_a_fault_that_concerns_it`, `test_listed_clone_is_absent_only_by_a_fault_that_concerns_it`, `test_ended_pause_excuses_no_later_attempt`†, `test_ended_pause_excuses_no_later_call`†, `test_short_pause_of_the_parent_breaks_no_barrier`†, `test_restart_is_omitted_only_after_the_source_timeout`†, `test_restart_without_a_host_fails_only_at_the_restart_timeout`† |
| T5 | In part: closed for failed attempts, jobs and calls. Against OPS-14, a fault of one etcd member still excuses a late `ff_fork`, and a late or lost message. Against MEM-9, a standby does not count after a fault of its own, even one from which it has recovered | A fault of one etcd member, for a failure or for the queue's order. The loss of the parent's host despite a complete standby. An unrelated host for a nested fork | The first two above, `test_restart_is_omitted_only_without_pages`, `test_job_with_a_complete_standby_survives_its_resident_parent`, `test_nested_fork_is_not_excused_by_an_unrelated_host`, `test_fault_of_one_etcd_member_excuses_no_overtaking`† |
| T6 | Closed | Any number of restarts of the daemon, or an outage of etcd, for a job that has forked. "Is draining", except for a new job on that host during that drain | `test_job_survives_restarts_and_faults_of_other_hosts`, `test_drain_excuses_only_the_refusal_of_a_new_job_on_its_host`, `test_job_that_has_forked_survives_an_outage_of_etcd`† |
| T7 | Closed | A refusal while the clone hosts had a fault (6a5ccbe) | `test_job_failure_needs_a_cause` in `test_queue_rules.py` |
| T8 | Closed | A failure before the kill, or within 2 s of a standalone queue's last output or of the dismissal from it | `test_queue_ends_its_clones_only_2_s_after_the_last_output`, `test_dismissed_clone_gets_2_s_to_exit` |
| T9 | Closed in the full check, open in the suite | Files that the periodic audit leaves. The suite still ages files and restarts the daemon, because the audit takes up to 7 minutes. A quarantined replica without a fault of one of the clone's hosts | `test_replica_stays_in_quarantine_only_after_a_fault` |
| T10 | Closed | "threads remapped" beside an idle thread, unless the same calls succeed without `MREMAP_DONTUNMAP`. It runs 10 seeds | `test_mapping_calls_act_as_in_the_parent` in `test_random_mappings.py`, which is no rule over a history |
| T11 | Closed in the full check. The suite keeps 0.4.0's tolerance of 2 s | `-EAGAIN` before the timeout while `min_clone_count` hosts are usable, or at it after a mere collision. `-ETIMEDOUT` before the timeout. `-ECONNREFUSED` with a running daemon. A return over 0.5 s late, whatever the load. Nine in ten forks of the basic workload have the default timeout of 5 s; the guests of other tests keep 60 s | `test_fork_fails_only_at_its_timeout_or_for_lack_of_room`, `test_fork_fails_early_only_if_too_few_hosts_are_usable`†, `test_eagain_needs_enough_simultaneous_forks_to_fill_a_host`†, `test_connection_is_refused_only_without_a_daemon`†, `test_fork_is_late_only_by_a_fault_at_its_deadline`† |
| T12 | Open for two cases: a lost outcome, and a fork that is final before its queue | Either verdict, unless the daemon ended before it could reach etcd. A final state of a fork that changes | `test_completed_queue_is_listed_as_failed_only_if_its_daemon_ended`, `test_successful_job_is_listed_as_failed_only_if_its_daemon_ended`, `test_final_state_of_a_fork_never_changes`† |
| T13 | Closed | Failed attempts beyond a host's capacity or on a sibling's host. Any new attempt on a draining host. Any attempt, also a failed one, that outlasts `drain` | `test_failed_attempt_occupies_its_host_until_its_last_event`, `test_draining_host_gets_no_restart_and_ends_idle`, `test_failed_attempt_does_not_outlast_a_drain`† |
| T14 | In part: without clone hosts, a fault of any host within 5 s excuses overtaking, since no record shows failed starts | Overtaking by over 0.5 s, with clone hosts, after an earlier fault, or during one of an etcd member. A dismissal that spares only a failed clone. Claims that end with the daemon of a running parent | `test_older_job_is_overtaken_only_on_a_host_that_it_cannot_use`, `test_fault_of_one_etcd_member_excuses_no_overtaking`†, `test_dismissal_spares_a_clone_that_has_not_failed`, `test_claims_do_not_end_with_the_daemon_of_a_running_parent` |
| T15 | In part: `-EHOSTDOWN` and `-ESTALE` are matched with calls. Except for `-ECONNREFUSED`, `-ENOSPC` and a parent's `-ESTALE`, documented errors are not matched with kinds of fault | An undocumented error. A timeout of a commit, read or send after the fault of one other host. `-ENOSPC` without a full disk during the call. A join, kill or read that fails by a restart of the daemon. Any error of an inherited file. An unplanned SIGKILL | `test_fault_excuses_only_its_own_errors`, `test_fault_of_one_other_host_excuses_no_timeout`†, `test_enospc_needs_a_full_disk`, `test_enospc_needs_a_full_disk_during_the_call`†, `test_join_survives_a_restart_of_the_daemon`†, `test_no_fault_excuses_an_error_of_an_inherited_file`, `test_sigkill_of_a_parent_needs_a_kill_of_its_host`, `test_sigkill_of_a_child_needs_a_cause` |
| T16 | Closed for forks without a fault, drain or full host. Otherwise limited by the record: see the last table | A host in `repeated_restore_hosts` without a cause. Reuse by a restart on a new host, however slow `ff_fork` was and however many restarts there are, unless the daemon logged a search for spares | `test_repeated_restore_excuses_reuse_only_with_a_cause`, `test_restart_reuses_pages_only_on_a_host_that_had_them`, `test_restart_after_a_slow_fork_reuses_pages_only_if_a_spare_was_sought`† |
| T17 | Closed as the issue asks: CI runs a short episode of every profile. They stay small: 4 to 15 s, one seed, 6 hosts, 24 MiB | | `test_profiles.py`, `test_random_faults.py` |
| T21 | Closed, with one weaker assertion | See [below](#changed-workloads-t21) | Named there |

`test_restart_is_omitted_only_without_pages` lost its case "etcd minority": both of its histories are now rejected, and the † test has the outage.

### After the second audit

Its nine findings led to these changes, which nobody else has reviewed. The tests are in `test_excuse_scope.py`, and the rules of 545bb08 accepted each rejected history.

| Finding | Now | Test |
|---|---|---|
| 1 | The fault or drain must act in the last 5 s of the timeout, or during a restart's wait | `test_fork_succeeds_if_its_hosts_recover_in_time` |
| 2 | It must act until the late return | `test_late_fork_returns_once_its_fault_has_ended` |
| 3, 5, 7, 8, 9 | Lost multicast and 2% loss are no faults for any rule, except that they may delay a fork or message. This also checks MEM-18. Any other fault of a standby (5), of two hosts (7) or of any host (9) still counts | `test_fault_that_only_costs_time_excuses_no_failure`, for 3, 5 and 8 |
| 4 | The outage must last until the attempt's end | `test_clone_is_restarted_after_its_source_has_returned` |
| 6 | `-ECONNREFUSED` needs an ended daemon, a parent's `-ESTALE` a lost parent, and the cause must precede the call's return | `test_short_pause_neither_refuses_nor_supersedes_the_parent`, `test_fault_that_ends_an_attempt_excuses_none_of_its_earlier_calls` |

### The last review

A tester (a model), area `rcluster`, who wrote neither rules nor fixes, read the excuses. The first was then narrowed; **the others remain.**

| Rule | Accepts | Against |
|---|---|---|
| `_is_final_before_queue` | Either state, even without a fault | OPS-3 |
| `may_lose_outcome` | Any exit of the daemon since the fork's creation | OPS-3 |
| `may_lack_hosts`, `is_busy`, `_has_restart_timed_out` | Any timeout once enough forks overlap to fill a host. No rule checks starvation | QUEUE-3 |
| `_may_fail_job` | A killed queued snapshot, and an outage of etcd alone for `imap` | QUEUE-5, PY-4 |
| `may_fail_parent_call` | An outage of etcd for task calls; a full disk or a killed snapshot for a join, kill or read | TASK-7 |
| `has_external_cause` | An outage of etcd alone | FORK-20, but not FORK-11 |
| `check_fork_outcome` | Any lateness under 2% loss or a fault of one etcd member, which also excuses a lost message | FORK-6, OPS-14 |
| `check_queue_timeout` | A late admission under faults | QUEUE-2 |
| `_may_be_overtaken` | A fault or drain of any usable host | QUEUE-3 |
| Timeouts of reads | Faults of any two hosts | RES-3 |

### The fourth narrowing

This file had called T4 and T5 closed, which they were not. The tests are in `test_excuse_scope.py`, and the rules of 79365b7 accept all 22 histories that they reject.

| Entry | No longer an excuse | Test |
|---|---|---|
| T4, T5 | For a lost message: packet loss on an unrelated host, or an ended fault of a sibling's host | `test_message_is_lost_only_by_a_fault_of_its_hosts` |
| T4 | For an omitted restart: an outage of the source that had ended, together with a later fault | `test_ended_outage_and_a_later_fault_excuse_no_restart` |
| T4 | For a lost parent: an ended pause, together with a later outage of etcd | `test_outage_of_etcd_loses_no_parent_that_has_recovered` |
| T5, T14 | For a failure despite a standby, or overtaking: the killed snapshots of other forks | `test_standby_needs_no_snapshot_of_its_own_host`, `test_killed_snapshots_of_another_host_excuse_no_overtaking` |
| T11 | For the timeout of the pool's only fork: a fault or drain outside its clone hosts | `test_only_fork_is_delayed_only_by_its_clone_hosts` |
| T14 | For overtaking: a fault or drain that began over 5 s later | `test_fault_after_the_start_deadline_excuses_no_overtaking` |
| T15 | For the timeout of a commit or read: killed snapshots as one of the two faults, or for a read, a full disk | `test_fault_that_spares_the_replicas_excuses_no_timeout` |
| T15 | Any fault, for `-EHOSTDOWN` from a commit, `-ESTALE` from a task call, or either from a join, kill, read or query | `test_fault_excuses_no_error_of_another_call` |

These were examined and left unchanged:

| Entry | Reason |
|---|---|
| T9, T11, T17 | The rest concerns the suite's time and load. The full check has the periodic audit, the tolerance of 0.5 s and the long episodes |
| T12 | Both excuses describe what the system does and documents, so a stricter rule would only fail at random |
| T16 | In about 50 episodes, each of the 20 restarts that reused pages was on a recorded standby or a host of another attempt, so none needed the wider excuse. But a cancelled restore legitimately leaves pages on a host that no record names |

## Remaining excuses

The labels are those of the list of 0.4.0's promises that a model compiled for the testers.

| Excuse | Code in `rules/` | Promise |
|---|---|---|
| An attempt fails or never runs by a fault, during it, of its host, the parent's host or etcd | `has_external_cause` | FORK-11, FORK-2 |
| It fails, and is not restarted, after the end of the parent's daemon or snapshot. A complete standby without a fault of its own prevents that, except for a slow or lossy link, since the host is then not lost | `_may_lose_source`, `is_masked_by_standby` | MEM-8, MEM-9, EX-11, FORK-8 ("given pages") |
| The same for a standalone queue or a nested fork whose parent is lost: by that end, by 5 s of faults of its host, or as a failed attempt | `may_lose_parent` | TASK-10, FORK-11, EX-11 |
| No restart after the source was unreachable for `source_timeout_seconds`, of which one lease is for reconnecting | `may_lack_pages_for_restart` | MEM-8 |
| A restart fails after `restart_timeout_seconds` without room | `_has_restart_timed_out` | FORK-21 |
| An attempt ends by a kill, 2 s after its standalone queue's last output, or as a waiting restart with its queue | `may_be_killed`, `_has_waited_until_queue_end` | FORK-11, TASK-10 |
| Task crashes, orderly restarts and an elastic fork's lost hosts cost no attempt | `get_attempt_limit` | FORK-8, TASK-4, TASK-11, C-8 |
| An attempt's `mremap` fails it at the instant of a collapse, or beside an idle thread after `MREMAP_DONTUNMAP`. The fork depth is limited with `MADV_WIPEONFORK` | `_has_raced_with_collapse`; `test_random_mappings.py` | EX-14, C-9 |
| `ff_fork` fails, also early, by a fault of its own host or etcd | `_is_fork_error_permitted` | FORK-16, FORK-20, QUEUE-5 |
| It gives `-EAGAIN` early if too few hosts can have been up and not draining, or if its own is draining | `may_lack_usable_hosts`, `is_refused_by_drain` | QUEUE-1, OPS-7 |
| It fails at its timeout during a fault or drain of any host, or in a full pool; with `-ETIMEDOUT` also if the timeout is below 5 s | `_is_fork_error_permitted` | FORK-6, C-7. B-6 promises 5 s, and not under faults |
| It is late while its daemon or etcd does not answer, which includes an election | `check_fork_outcome` | FORK-6, C-6 |
| Another call gives a documented error during a fault of its host or etcd, or in an attempt that is being ended | `_is_error_excused` | FORK-16, FORK-17, RES-4, EX-10 |
| Messages, barriers and task calls fail once the parent is lost | `may_fail_parent_call` | C-11, C-12, MSG-7, TASK-7 |
| A send times out by a fault of its destination; a commit or read by faults of two hosts; `-ENOSPC` by a full disk; a task call gives `-EHOSTDOWN` once every clone is final | `_has_remote_cause` | MSG-1, EX-8, EX-10, RES-7, TASK-8, TASK-7 |
| A message is lost or takes over 1.5 s after a fault of the sender's, receiver's or parent's host, or during their packet loss, a fault of a sibling's host or a delay of etcd | `_may_delay_message` | MSG-1, EX-19 |
| Claims end early with a kill of the parent's host, or by a dismissal | `check_end_of_claims` | TASK-5 |
| A job fails by a fault of its own or its resident parent's host. Once it has forked, a restart of the daemon needs a second such fault or one of etcd, except for `imap` | `_may_fail_job` | QUEUE-1 ("other hosts"), MAP-8, MAP-31, PY-4, EX-11 |
| A later job starts first while a host of either job has a fault or drain, or etcd completes no write. A fork is admitted late during a fault of its host | `_may_be_overtaken`, `check_queue_timeout` | QUEUE-1: such faults "delay a job"; QUEUE-5, FORK-20 |
| A fork keeps the state that it had before its queue completed. This one is new, with f332bd4. For a failed fork it needs a fault, a kill or a late close (`test_finished_tasks_decide_the_state_without_a_fault`, `test_tasks_decide_the_state_unless_the_fork_was_final_before`) | `_is_final_before_queue` | FORK-9, which conflicts with OPS-3 there |
| A replica stays in quarantine after a fault of its clone's host | `resources.py` | RES-10 |

No promise of that list grants the following. They remain for the stated reasons.

| Excuse | Reason |
|---|---|
| A successful job is listed as failed if its daemon ends before it reaches etcd (T12) | OPS-3 and MAP-8 cannot both hold: a job finishes without a quorum, so its outcome is then only in that daemon's memory. It is under "Limits" in guarantees.md |
| A dismissed clone of a standalone queue is ended after 2 s | FORK-11 names only "its task queue's end". tasks.md says that it "has 2 s to exit" |
| 3 s without a write count as a fault of etcd, even with two healthy members (OPS-14) | The probe talks to etcd alone, so it measures etcd and the machine, and not a daemon |
| A standby that completes within 0.3 s of the fault does not count (MEM-9) | The checker inspects the host's forks that long before the fault |
| A job that names no fork and wrote nothing counts as forked only `--slack-seconds` after its record's creation, and a piped one not at all | The record precedes the return of `ff_fork`, and a piped job has no label |
| A host counts as possibly full beside `max_clone_count` other forks, or beside one where memory is limited. For `-ETIMEDOUT` they need not be simultaneous | No record shows reservations |
| A restart may reuse pages after a fault, a drain or a possibly full host, after 3 s without a host, or if its user has another fork (T16) | No record names former standbys, or the hosts of a restore that timed out |
| The suite has a tolerance of 2 s, and accelerates the disk audit (T9, T11) | Other tests load the machine, and CI has no 7 minutes for an episode |
| A fault counts for 3 to 10 s after its end | The lease, and TCP's backoff |
| A restart may get a host that has been draining for `--slack-seconds` (OPS-7) | The host can have been reserved for a sibling's restart before |
| `--external-faults` excuses every error (T17) | Faults on separate machines can be recorded instead; guarantees.md has the format |

These were loosened:

- `check_clone_list` accepts an empty list from an `inspect` that began before any member started. Only the new inspections before a fault can be that early.
- f373b1d suppresses calls from `libabsl_strerror.so` under ThreadSanitizer, and makes `TimedStream` keep its stub to avoid a report about gRPC's channel.
  Both reports came from synchronization in uninstrumented libraries.
- The load starts no new resident parent on a host while `drain` is awaited there. In one episode of `backlog-drains`, successive ones kept the host
  serving forks for the whole 100 s, so OPS-7 forbade the return that the harness demanded. Those that already run still take jobs.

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

## One episode of each profile on 0.6.0

On 9707624e, each of the 27 profiles ran one episode on each fan-out, with `--forks 1 --accelerate-disk-audit`, on four reserved cores of a busy machine. About 1,960 forks committed.
That is far from the full check, which needs 500 forks for each run with faults, and an idle machine for hours.

| Run | Violation | Finding |
|---|---|---|
| `resident-mixed`, multicast | A successful job's fork was `unknown` | [The rule was wrong](bugs/cut_off_submitter_leaves_fork_unknown.md) |
| `backlog-drains`, relay | `drain` did not return in 100 s | When the host was killed, it had two attached jobs that, by the times in their IDs, were submitted there during the drain. `drain` waits for such jobs, and the load kept submitting them. What else it waited for was not recorded |
| `repeat-faultless`, relay | A nested `ff_fork` timed out, 1.3 s late: "the process did not respond" | In those 6 s, each scan of a sibling clone had a read of 50 to 420 ms, so the cores were probably overloaded. The next call succeeded. The cause is not established, and the lateness resembles `stalled_capture_outlasts_fork_timeout` |

## The last run

**The full check did not pass.** It ran on b62bcd7 with `--keep-going --accelerate-disk-audit` and the tolerance of 0.5 s, 10 to 12 runs at a time for 30 minutes, at load
averages of 250 to 395 on 32 cores. Of its 50 runs, 44 finished, 33 of them without a violation. The second form and `resident-mixed` on the relay, and `sort-mixed` and
`sort-compound` on both fan-outs, were interrupted. That makes 293 episodes.

| Episodes | Violation | State |
|---|---|---|
| 7 | `-ESTALE` from the claim of a killed clone | [Changed to `-ECANCELED`](bugs/killed_clone_sees_end_of_claims.md) |
| `compound`, relay | `ENOTCONN` from an inherited file | [Fixed](bugs/served_file_read_fails_when_daemon_dies.md) |
| `backlog-compound`, multicast | A list of clones timed out, because no second etcd member confirmed it | Open; see below |
| `sort-compound`, relay | A sorted job with one clone failed with "tasks remain, and every clone is final", and named no failed clone | Not repeated in 16 further episodes; cause unknown |
| `backlog-compound`, relay | Such a job failed because a page took over 8 s | The same message recurred, and [its cause is fixed](bugs/partition_from_memory_server_fails_clone.md) |
| `repeat-partial`, relay | `ff_fork` gave `-ENOENT`, for the `pagemap` of a process that had ended | [Fixed](bugs/snapshot_killed_during_capture_gives_other_errors.md) |
| `faultless`, relay; `resident-faultless`, multicast | No host answered within 5 s; a thread did not stop in time | Presumably the load |

Those four profiles then ran again on 60df6fe, one at a time, at load averages of 80 to 290. Each had one episode with a violation.

| Run | Violation | State |
|---|---|---|
| `sort-compound`, relay | A job's only clone was partitioned from its parent | Fixed, as above |
| `backlog-compound`, relay | An attempt was fenced, because a coordinator that had taken over was partitioned from its host. The clone restarted | The rule does not know that host's role. It was not loosened |
| `backlog-compound`, multicast | `ff_get_clone_ids` of an elastic fork gave `-ETIMEDOUT` after 3 s, while the disk of etcd's leader stalled for 4.6 s | Open, without a fix or a script. The call reads etcd once |
| `repeat-partial`, relay | A nested `ff_fork` failed 1 s late | The known `stalled_capture_outlasts_fork_timeout` |

An earlier run, interrupted after about 7,000 forks, found [one bug](bugs/drain_of_clone_hosts_fails_new_job.md), which is fixed.

## Results for 0.5.0

**The first run was incomplete, and did not pass.** Of its 38 runs with faults, 6 reached 500 forks, three of them without a violation. The others, and all 12
without faults, ran at least one episode. That makes 133 episodes and 6,069 forks in 80 minutes, on about 8 of 32 shared cores, at load averages of 92 to 525.
No run used the final commit.

Each process ran `python3 -m promises local DIRECTORY --transport T --profile P`, most with `--keep-going`, with the default sizes, the tolerance of 0.5 s and the periodic disk
audit. Some counts add two processes with different seeds, `a` to `e`. Episodes that were interrupted to free the CPUs do not count. Every history was checked again with the rules of 8965fe6.
The table has the forks and the commits of the programs. Complete runs are in bold.

| Profile | Multicast | Relay |
|---|---|---|
| `backlog-compound` | 52 on ae88857 | 31 on 49fa2ed |
| `backlog-drains` | 160 on 49fa2ed; the drain | 58 on ae88857 |
| `backlog-faultless` | **56** on 444f68b | **50** on 49fa2ed; 1 late |
| `backlog-mixed` | 41 on 49fa2ed | 27 on ae88857 |
| `backlog-partial` | **549** on ae88857 and 545bb08 | 33 on 49fa2ed |
| `backlog-workers` | 40 on 49fa2ed | 36 on ae88857; 1 late |
| `compound` | 76 on ae88857 | 32 on 49fa2ed |
| `drains` | 73 on ae88857; 1 late | 58 on 49fa2ed |
| `faultless` | **128** on 49fa2ed | **46** on 444f68b; 1 late |
| `mixed` | **603** on 444f68b | **531** on 49fa2ed and 1832209; 2 late |
| `partial` | 52 on ae88857 | 25 on 49fa2ed; 2 late |
| `rapid` | 97 on 49fa2ed | 352 on ae88857 and 1832209 |
| `repeat-faultless` | **127** on 444f68b | **52** on 444f68b |
| `repeat-mixed` | 93 on ae88857 | 87 on 49fa2ed |
| `repeat-partial` | 125 on ae88857; the port | **561** on 444f68b |
| `replacements` | 159 on 444f68b | 39 on 49fa2ed; 2 late |
| `resident-faultless` | **78** on 444f68b | **28** on 444f68b |
| `resident-mixed` | 21 on 49fa2ed | 28 on ae88857 |
| `resident-partial` | 41 on ae88857 | 38 on 444f68b |
| `sort-compound` | 19 on 49fa2ed | 19 on ae88857 |
| `sort-faultless` | **33** on 444f68b | **32** on 444f68b |
| `sort-mixed` | 17 on 444f68b | 22 on ae88857 |
| `tasks-faultless` | **54** on 444f68b | **62** on 444f68b |
| `tasks-mixed` | 45 on 49fa2ed | 20 on ae88857 |
| `mixed`, second form | **547** on 49fa2ed; 3 late | **516** on ae88857; 2 late; the standby |

No rule about pages, results, messages, task outputs or clone lists was violated.

| Violation | Finding |
|---|---|
| The standby: a fork did not end, and so its processes counted as leaks | [It served five pages per second](bugs/incomplete_standby_serves_five_pages_per_second.md). Fixed |
| The port: a daemon did not restart | [Its page port was in use](bugs/restarted_daemon_finds_its_port_in_use.md). Fixed |
| The drain: no return in 100 s | The load kept starting resident parents on that host; see "These were loosened" |
| Late: 15 calls of `ff_fork` returned 0.5 to 1.19 s after their timeout | Not settled, and the limit is unchanged. All were at a load average of 148 to 367, two of them in episodes without faults. The system itself uses part of the tolerance: a failing fork waits up to 0.3 s to cancel a silent host's reservation, and then writes to etcd. This needs a run on an idle machine |

The suite's 27 episodes passed once on 49fa2ed. On 545bb08, 23 passed before the run was stopped to free the CPUs. The final rules accept those histories too.
An [earlier failure under ThreadSanitizer](bugs/pages_take_over_8_seconds_under_thread_sanitizer.md) did not repeat in the same form.

## Results of the first narrowing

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
| `c1` relay `drains`, `d1` multicast `compound` and `faultless` | `ff_fork` was over 0.5 s late on the overloaded machine. The tolerance was raised to 2 s for such episodes, which the second narrowing undid |
| `b` relay `backlog-compound` | The rule lacked the dismissal's 2 s |

Two further episodes of 90 s had only stalls of the leader's disk. One showed that the rule did not recognize a second wording of the queue timeout.

The suite's 27 episodes failed in three of their first eleven rounds: twice by the job's first fork, and once by the race with a collapse.
They then passed 15 rounds in a row, the last 10 with the guests of all users. Under ThreadSanitizer they were not repeated ten times: with
an earlier build, three of five rounds failed, by the two false reports, the open leak, and an episode without a task output.
With the build of 6c03aaf, two rounds passed, one of them with the open leak as an expected failure.

Until late in this work, the suite's guests of users other than root had exited at once, as they did for 0.4.0: they could not write their
history below pytest's private directory. A rule now reports that.
