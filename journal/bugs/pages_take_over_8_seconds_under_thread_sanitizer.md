# Pages took over 8 s under ThreadSanitizer, once

`test_repeat_forks_keep_the_promises_under_random_faults[relay]` failed once, at a load average of 148 on 32 cores. Three attempts waited over
`source_timeout_seconds`, which is 8 s there, for a page, although no fault was in progress. One job exceeded its 100 s.

**State.** No defect of the system was shown, and none is ruled out. No limit was changed.

| Evidence | Meaning |
|---|---|
| Daemons were silent for over 3 s several times without a fault, and a standby took over three times from a live server | Their I/O threads did not run |
| Two repetitions under ThreadSanitizer, at a load average of 200 to 400: one job exceeded its time and a nested fork its 5 s, but no attempt lost its source. Control intervals of 8 ms took up to 100 ms | The sanitized daemons lacked CPU time |
| A build that forced each stream to its minimal rate reached 4 MB/s again within 4 s | The rate does not stay at its floor |
| In two of the three attempts, many reads took about 0.12 s, while siblings and the restarts were fast | That equals one page at 1% of 3 MB/s, a stream's rate in that episode's logs, and so the limit for a removed or degraded host |

**Untried lead.** `GroupServer::HandleFaultRequest` spends that 1% in the order of the request, also on retries of pages in flight. One of several
concurrent faults may therefore wait for as long as a slow stream is busy.
