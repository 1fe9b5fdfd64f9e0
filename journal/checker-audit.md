# An audit of the checker's excuses, the changed tests and the stated limits

By a reviewer (a model) that wrote neither the rules nor the fixes, at 6c03aaf. It only read: no test was run, and no
proposed change was tried. What remains of a bug is taken from its developer's notes and its journal file. Promises were
compared with 78147a4 in `docs/guarantees.md` and the header only. The renamed scripts of `tests/known_bugs`, the rewritten
fault schedules and the bodies of most new tests were not reviewed.

[strict-checker.md](strict-checker.md#state-of-each-entry) says what has changed since the audit, and what remains. The text below is unchanged.

## Excuses that no promise allows

Paths are below `tests/promises/rules`.

| Where | It accepts | Against | Change |
|---|---|---|---|
| `tasks.py:81` | A claim that returns 0 early after any fault of etcd or the parent's host | TASK-5, the header's `-EHOSTDOWN`, and C-12: "never return 0" | Accept only `HOST_KILL_KINDS` of the parent's host, or the parent's recorded end |
| `excuses.py:107` | The end of any dismissed clone after 2 s | tasks.md:58 now allows that only for a standalone queue | Require `fork.call["is_ordered"]` |
| `lifecycle.py:97` | An omitted restart after any earlier fault of etcd or the parent's host, even a short pause or a slow link | FORK-8, MEM-8: the pages still exist | Without a standalone queue, require an exit of the daemon, a killed snapshot, or a fault as long as `source_timeout_seconds` |
| `errors.py:137` | `-ENOSPC` and `-ETIMEDOUT` after any fault of any host since the fork began | RES-3, RES-7, and guarantees.md:228: "a host that the call depends on" | Count from the call's start; `-ENOSPC` needs a full disk |
| `errors.py:101` | `-EAGAIN` before the timeout after any fault of any host | FORK-6, and the header: "within timeout_ms" | Require that the hosts without a fault or drain are fewer than `min_clone_count` |
| `errors.py:98` | `-EAGAIN` for colliding forks although hosts have room | The header gives `-ETIMEDOUT` "for another reason" | Remove it, or name collisions in the header |
| `queue.py:121-125` | Overtaking during a drain of any host, or a fault of one etcd member | QUEUE-3, OPS-14 | Count only drains of hosts that the older job can use, and measured stalls |

`strict-checker.md` already admits the others: a lost outcome, 3 s without a write, the estimate of a full host, reuse by
restarts, and the tolerance of 2 s.

| Entries | State |
|---|---|
| T6, T7, T10 | Closed, within the documented limits |
| T4 | Closed for later faults. A fault of the parent's host that has long ended still excuses later attempts and calls |
| T5 | Closed for failures. One etcd member still excuses the queue's order |
| T8 | Closed, except for the dismissal above |
| T9 | Closed in the full check. The suite still ages files and restarts the daemon |
| T11 | In part: the two excuses of `-EAGAIN`; guests still fork with 60 s; 0.5 s has not been run on an idle machine |
| T12 | Narrowed, and now a stated limit |
| T13 | In part: `pool.py:73` lets a failed attempt outlast `drain`, although the journal says that none may |
| T14, T15 | In part: see above |
| T16 | In part: `pages.py:82` exempts every restart if `ff_fork` took over 50 ms |
| T17 | In part: every profile runs, but for 4 to 15 s, with one seed for each transport, 6 hosts and at most 24 MiB |

## Changed tests

| Test | Verdict |
|---|---|
| T1, `changing_threads` | As strict: it runs on one core again. The emulator now lacks `cx16` for all tests |
| T2, the liveness bounds | Equal to those before c8b9196 |
| T3, `test_caller_identity.py` | Stricter: no skip, and two more endings |
| T21, `test_slow_receiver.py` | Weaker, with a reason: the original timing and the original assertion are in separate tests. protocol.md is cited for either order |
| T21, `test_queue.py` | As strict: both workloads run, and the lost fork is identified |
| T21, the repeat fork | Not restored; a simulator test is said to cover the property, and was not read |
| `queue_policy_test.cc` | As strict: still an equality, for a changed policy |
| `test_throughput_benchmark.py` | The original assertions, and a job of each mode. The window can grow from 1 to 64 s, which bounds no promise |
| The placement test of `test_membership.py` | Weaker: the daemon's own `slow_host_count` sets the tolerance. It should repeat until that is 0, and then demand equality |
| `test_loss_of_submitting_host_fails_job` | Another workload, for C-16. It no longer covers the default, with which the job waits |
| `scan_memory.c` | Weaker: the fork's timeout rose from 60 to 120 s for its earlier users too, among them `test_failover.py` |
| `stream_receiver_test.cc` | It skips 4 bytes, which `datagram_test.cc` covers |
| `datagram_test.cc`, `transport_test.cc`, `test_containers.py`, `standalone_queue.c`, and the added cases of `tests/state`, `blocked_reader.c` and `test_slurm.py` | Stricter |
| `cancelled_calls.c` | More assertions, but the parent now always tries the barrier first, so the original order no longer runs |
| `test_clone_limits.py` | The old case is unchanged. The new `xfail` is not strict |
| FIFO markers, the substitute's name, `local_member_test.cc`, bodies moved into functions, the wait for the position file | As strict |
| `reopened_file.c`, `file_offsets.c` | Listed as changed, but equal to 166a45f |
| `test_checker.py`, `test_random_faults.py` | The episodes keep their seeds and assertions. The drain test has moved to `test_excuses.py` |

Two loosenings are in no list. `check_clone_list` (`membership.py:35-36`) accepts an empty list from an `inspect` that began
before any member started, which is reasonable. f373b1d suppresses `libabsl_strerror.so` for ThreadSanitizer, and avoids a report
about gRPC's channel.

## Promises

| Entry | State |
|---|---|
| V1 | "The instant of the call" is restored. "`flockfork map` survives a restart of its daemon" is not: it still needs a job "that has forked" |
| V2, V3 | The promises stand. The defects remain, and are known issues |
| V4, V5 | Restored, V5 in the header too |

- guarantees.md:139 gained "a limit of paging". C-9 gives reasons only for memory and Slurm, and the README lists such failures as bugs.
- guarantees.md:124 omits two failures: no new fork within 15 s of the daemon's return (map.md:164), and over 256 MiB of
  unchanged shared state (python.md:49). 0.4.0 promised to survive the second.
- The narrower statements of C-8, C-12, C-17 and the dismissed clone have journal files with sufficient reasons.

Neither "Limits" nor "Known issues" has these exceptions:

| Exception | What still holds |
|---|---|
| EX-2 | Before Linux 6.10, a descendant that unmapped the ring can read zeros for an instant if the clone, init and the daemon are killed |
| EX-16 | The pause copies at most 16 GiB |
| EX-17 | A value that another thread draws during the fork can repeat |
| EX-18 | `SIGURG`; a parent with an unknown exit status is not listed as succeeded |
| EX-21 | bwa-mem2 is untested |
| EX-27 | A parent with a route and `CAP_SYS_ADMIN` escapes network isolation, against guarantees.md:166 |
| EX-28 | Users can override the clone hosts; standbys outlive an allocation |
| EX-29 | A shutdown costs an attempt unless etcd answers within 3 s, against guarantees.md:141 |

EX-10 is stated under P4 and "Tasks" instead. EX-22's undeclared sorting, EX-23's libraries and EX-25's root are not listed,
and whether they still hold was not established.

## Known issues that are missing

| Bug | What remains | Source |
|---|---|---|
| Clones wait for a dead parent (row removed) | They still wait forever if one has a thread in `pthread_join` or a timed wait, a timer or a child | `bugs/siblings_wait_for_message_of_lost_parent.md` |
| A signal frame in the vDSO (row removed) | Handlers with over 64 KiB of stack | `bugs/signal_frame_resumes_inside_patched_instruction.md` |
| The descriptor limit (row removed) | A commit can still be refused | The developer's notes |
| A nested fork outlives the outer one (row removed) | The fix covers no files that the outer fork serves | The same |
| `_exit(0)` before Linux 6.15 (removed) | With a daemon in a container | `bugs/parent_exit_status_is_unknown.md` |
| A fork never expires (row removed) | If its parent exits while no daemon runs | `bugs/read_results_never_expire_after_daemon_restart.md` |
| Several daemons exceed one machine's memory (row removed) | All of it; it belongs under "Limits" | `bugs/slow_starts_under_faults.md` |
| `MADV_DONTNEED` on a written file mapping (never listed) | Clones of a nested fork silently read the written bytes. `MADV_REMOVE` gives `EPERM` | `bugs/discard_restores_private_file_write.md`, and the notes |
| A stalled data disk (never listed) | The host stays ready, and its clone's commit and `drain` wait. A tester's report, not reproduced | The developer's notes |

Three removals are justified although the behaviour stays: a container's image that is not copied in 20 s is under "Lost pages",
the 8 s for a resident parent follow from guarantees.md:123, and temporary files are excepted in guarantees.md:94.
