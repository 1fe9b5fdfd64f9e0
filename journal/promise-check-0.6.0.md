# The promise check for 0.6.0

By an engineer (a model) that wrote neither the queue, the detached jobs, the duplicate marking nor the CRAM output.

**The full check was not completed.** It needs 500 forks for each profile and fan-out. Instead, each of the 29 profiles ran at least one episode on each fan-out, as
`python3 -m promises local DIRECTORY --seed SEED --transport T --profile P --forks 1 --keep-going --accelerate-disk-audit`, with the default sizes and the tolerance of 0.5 s.
The second form, with large images, did not run. One episode ran at a time on 4 or 5 reserved cores of a shared machine of 32, whose load average was 22 to 127.

| Seed | Commit | Episodes | With a violation |
|---|---|---|---|
| `a` | 453cc17e | 14 | 1 |
| `b` | c297074a | 30 | 5 |
| `c` | 7e594d88 | 3 | 0 |
| `b`, the two episodes with a leak again, beside a cohort | 7e594d88 | 2 | 1 |
| `d` | 6710f82a | 23 | 0 |

Without the two repetitions, they had 4,399 committed forks of the workload and 3,589 successful jobs. No page, result, message or output was wrong.

| Episodes | Violation | Finding |
|---|---|---|
| `backlog-mixed` | `-ETIMEDOUT` from `ff_get_clone_ids` while one etcd member was cut off | The known issue. The read now has 15 s instead of 3 s (`test_clone_list_outlasts_a_stall_of_etcd`) |
| `detached-mixed` | Two successful jobs were listed as failed | [Changed, without a test](bugs/late_marker_lists_successful_job_as_failed.md). That profile has not run since |
| `backlog-drains` | A newer job overtook an older one | The rule took the host of a preempted clone's last attempt. It now takes the first |
| `backlog-compound`, `sort-compound` | A successful job's fork was `unknown` after a pause of its submitter's host of 5 s | As documented: the clones end with that host's lease. **The rule was loosened**, to a fault of over 2 s there at the fork's end |
| `detached-mixed`, `detached-drains` | Removed images were still on disk after 60 s | The pin of a lost daemon lasts 3 minutes, as documented. **The audit now waits for it** if a daemon has ended. Neither repetition had a leak |

Nobody else has reviewed these three changes of the checker.

## Further runs

| Run | Outcome |
|---|---|
| The episode that [hung in CI](bugs/suspended_job_waits_for_ever.md), three at a time on 4 cores, after the fix | 21 of 21 passed. It was not looped before the fix, because the failed run's logs showed the cause |
| `cohort --jobs 64 --seconds 60 --faults 12` on 7e594d88 | No violation |
| The jobs of `marked_scenarios.py` with `--detach`, five at a time, while one of six hosts at a time was killed, wiped, paused or cut off. A temporary script, on c297074a and 6710f82a | 198 of 198 exact, 114 of them CRAM, with 59 faults and 26 further controllers |
| 242 reproducers of earlier bugs | 236 passed; see below. Three more need the emulator, 0.3.0 or 25 minutes, and did not run |
| The five reproducers about availability, three of them about etcd members | Passed without a change |

Of the six others, two show documented changes: a generator that a fork handler reseeds is copied, and `--assume-independent` is trusted beyond the sample. Two passed once adapted
to the clone's process ID and the staging directory. One looks for the former run files, which `test_map_sort.py` now corrupts, and one needs 16 cores.

## The second audit

Its nine findings were [closed earlier](strict-checker.md#after-the-second-audit). Of the excuses that the last review left, one is now gone: a full disk or a killed snapshot
for a failed join, kill or read. The others remain.

## A test run under memory pressure

With warm builds and 32 cores, 30 emulators started beside the pool's tests, and all processes had 68 GB. Eight tests failed that had passed ten minutes earlier on 28 cores, without the short emulated tests.

| Tests | Cause, by reading | Change |
|---|---|---|
| Five found no cached image | The kernel reported memory pressure, under which hosts evict idle images | Those emulators start with their own stage |
| A clone entered the mount that covered its parent's working directory | `RESOLVE_CACHED` gives `EAGAIN` if any mount changes meanwhile, which counted as not covered | The lookup is repeated. No test forces the race |
| `imap` started 40 or more items behind a slow one | The limit assumed one item on each clone, and hosts now run one for each core | The test passes `processes_per_clone=1`, with the same limit |
| `drain` returned while its host was cut off | Probably the scheduler had ended the fork after the lease | None; a known issue |
