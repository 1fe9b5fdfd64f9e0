# A second audit of the checker's excuses

By a reviewer (a model) that wrote neither the rules nor the fixes, at a325a9a. It read all of `tests/promises/rules`, `fault_log.py`
and `history.py`, and compared them with the list of 0.4.0's promises. Each example in the first two tables was given as a synthetic
history to these rules and to those of 49fa2ed. No episode was run, so none of this shows a defect of the system.
The seven excuses of the [first audit](checker-audit.md) are removed, or narrowed as it proposed.

## Excuses that are wider than their promise

No fault excuses wrong bytes in a page, message, result or task output. The excuses below concern failures and delays.
Most have one cause: a rule asks whether a fault *overlaps* an interval, but not whether its kind and length can explain the failure.
Both versions of the rules accept each example, and the current ones reject it without the fault.

| # | Where | It accepts | Against | Change |
|---|---|---|---|---|
| 1 | `errors.py:69`, `capacity.py:42` | `-ETIMEDOUT` or `-EAGAIN` after 60 s for 2 clones on 5 idle hosts, one of which lost 2% of its packets for the first 0.2 s | FORK-6: it "succeeds if a needed host recovers in time" | Require a fault or drain in the last 5 s before the deadline |
| 2 | `errors.py:90-93` | A return 25 s late, after 0.2 s without multicast on the parent's host, or a pause of one etcd member for 0.2 s | FORK-6, C-6, OPS-14 | Bound the delay by the fault's recovery time; ignore `REACHABLE_HOST_KINDS` |
| 3 | `errors.py:62` | `-ETIMEDOUT` after 1 of 5 s while the parent's host drops multicast | FORK-6, MEM-18 | Ignore `drop-multicast` and `light-loss` before the deadline |
| 4 | `excuses.py:120-126` | No restart, after a pause of the parent's host of 5 s that ended 14 s before the attempt did, or 5 s at 10 Mbit/s (`source_timeout_seconds` is 8) | MEM-8: a clone "continues if the source returns"; FORK-8 | The outage must last until the attempt's end |
| 5 | `excuses.py:50` | A failure without a restart despite a complete standby, if that lost 2% of its packets for 0.2 s, 8 s before the parent's host died | MEM-9, B-13 | Count only a standby's exit, or an outage after the parent's fault |
| 6 | `errors.py:137-165` | Any of six errors for any fault: `-ESTALE` from a join without multicast, `-ECONNREFUSED` from a paused daemon or after a killed snapshot, a clone's `-ECONNRESET` 18 s *before* the fault that ended it | FORK-15, FORK-17; guarantees.md: "a fault must have begun before the failure" | In line 164, require a cause before the call's end. Map errors to fault kinds |
| 7 | `errors.py:127` | A read's timeout after harmless faults of two hosts that have no replica | RES-3 | Ignore `drop-multicast` and `light-loss`; for a read, use `replica_hosts` |
| 8 | `queue.py:205` | The failure of a job that has forked, after 0.2 s of 2% loss or without multicast on its host | MEM-18, MAP-8. QUEUE-1 covers only "other hosts", so this one is arguable | Ignore both kinds |
| 9 | `queue.py:121` | Overtaking by 20 s, after 0.2 s without multicast on an unrelated host, 18 s after the overtaking | QUEUE-3 | Ignore both kinds. The rest needs a record of failed starts |

FORK-11 literally allows an attempt to fail by *any* fault of its host, the parent's or etcd. So the rules also accept a failure
19 s after 0.2 s without multicast, or 18 s after 1 s without a quorum. They therefore do not check MEM-18 or FORK-20's "clones run".

The other rows of [strict-checker.md](strict-checker.md#remaining-excuses) agree with the code and their promises, and its table of excuses
without a promise is accurate. That table lacks two tolerances: a fault counts for up to 10 s after its end, and a restart may get a host
that has been draining for `--slack-seconds` (OPS-7).

## Rules that became looser since 49fa2ed

The earlier rules reject each example, and the current ones accept it. "These were loosened" names none of them.

| Where | It now accepts | Verdict |
|---|---|---|
| `lifecycle.py:156` | A failed fork whose queue completed, if every clone had ended before the parent *asked for* the last output, even without a fault | Against OPS-3. It follows commands.md, which f332bd4 narrowed to an owner that has every output "by then". FORK-9 would also hold if such a fork stayed `running`. The journal does call the excuse new |
| `pages.py:88` | Reused pages on a new host, if any restart of the fork took 3 s, even without a fault | Against SEC-2, and admitted. It replaces a much wider excuse |
| `lifecycle.py:113` | An omitted restart after `restart_timeout_seconds` | FORK-21 allows it without a host. But any fault since the fork began counts as lack of room, as in 1 |

## T4 to T17

| Entry | State |
|---|---|
| T4 | Closed for its four rules, as to faults after the failure. Ended faults still excuse too much: 4 |
| T5 | In part. Closed for nested forks, and for failures by one etcd member. Open: 2 and 5 |
| T6 | Closed as listed. 8 remains |
| T7, T8, T13 | Closed |
| T9 | Closed in the full check, open in the suite |
| T10 | Closed within EX-14 |
| T11 | **Not closed**: 1, 2 and 3. The suite keeps 2 s, and with limited memory one other fork counts as a full pool |
| T12 | Not closed: the stated limit, and the new excuse above |
| T14 | In part: without clone hosts, a fault on any host still excuses overtaking (9). Its other items are closed |
| T15 | In part. Closed for inherited files, SIGKILL and undocumented errors. Open: 6 and 7 |
| T16 | In part, as the journal says: any fault of any host exempts every restart. Most restarts of an episode with faults should thus be exempt |
| T17 | In part: every profile runs, but length, seeds and sizes are as listed, and `--external-faults` still excuses errors and delays |

## Tests of `tests/promises` that changed since 49fa2ed

| Test | Verdict |
|---|---|
| `test_abandoned_capture.py` | Stricter: no `xfail` |
| `test_random_faults.py` (after a325a9a) | Stricter: no `xfail` for that leak |
| `test_restart_is_omitted_only_without_pages` | As strict in effect. It lost the case "etcd minority", but `test_excuse_scope.py` rejects a whole outage for that rule, and two other tests keep the case |
| `test_host_images.py` | As strict: the marker moves one test to its own emulator, in every huge page mode |
| `load.py`, `fault_injection.py`, `client.py` | Weaker workload, and admitted: no new resident parent starts during `drain`. No episode can now show that such parents delay `drain` without bound |
| `__main__.py`, `local_check.py` | As strict: `--keep-going` still returns the violations |
| `test_profiles.py`, `test_random_faults.py`, through the rules | Stricter, except for the three rules above |
