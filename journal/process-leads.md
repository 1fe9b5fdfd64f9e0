# Leads about Python, the capture and paging

Testers (models) and a model that read the code reported these for `3e673cad`. A developer (a model) examined them. "By reading" means that nothing was run.

| Lead | Outcome |
|---|---|
| After a daemon's restart, `map` said "forking again" and then hung for 100 s, in 1 of 23 runs on busy cores | No hang was found: [the job is slow](#the-job-that-seemed-to-hang), and 100 s is the script's timeout |
| An inherited `GzipFile` that another thread reads aborts the clone | Fixed: [inherited_gzip_file_aborts_clone](bugs/inherited_gzip_file_aborts_clone.md) |
| `ff_fork` aborts under ThreadSanitizer | Fixed: [fork_aborts_under_thread_sanitizer](bugs/fork_aborts_under_thread_sanitizer.md) |
| A read of an inherited `a+` file raises a bare `Illegal seek` | Fixed: the error names the cause and the remedy. `test_read_of_a_file_for_appending_names_the_cause` failed on the old code |
| On Python 3.10, `map` hangs beside threads that attach, close and vacuum databases | On 3.11, 40 of 40 such jobs succeeded after [the fix of the VFS's mutex](bugs/first_sqlite_connect_aborts_clone.md). With one file for the thread and the items, [another bug](bugs/item_shares_state_of_concurrent_sqlite_connection.md) showed, which is fixed. Python 3.10 was not run |
| `map` hangs while another thread is inside OpenBLAS | Reproduced with two BLAS threads. So does a bare `os.fork` in the same program, so the cause is OpenBLAS's fork handler. Not changed |
| An item's `import` fails its clone beside a WAL database that was closed after the fork | The close deletes the `-wal` and `-shm` files, so this is the bug of [a deleted log](bugs/served_listing_is_not_of_fork_instant.md), which is fixed. 4 of 12 variants failed before that fix, and none after it |
| The tracer's direct reads can hang in a nested fork whose source is lost | By reading, possible only for the page below a thread's stack pointer, or a buffer of its blocked call, if the clone has never touched it. The clone is killed then, and a thread of its daemon stays. Not reproduced, and not changed |
| A signal missed a clone's timed wait | Two windows are closed, for [timed](bugs/signal_does_not_interrupt_timed_wait.md) and [untimed](bugs/signal_does_not_interrupt_untimed_wait.md) waits. Not examined further |
| One of several faults can starve on a degraded host | By reading, `HandleFaultRequest` still spends its budget in the order of the request. That applies only while the stream is busy, and each answered page leaves the request. Not reproduced, and not changed |
| Slow faults after a change of the standby; nested clones that stall without prefetch | Each was seen once, and no attempt failed. Not examined further |
| A vDSO frame on another kernel build; a move of shared memory on Linux 6.1 | Stated in [process-state.md](../docs/process-state.md). Each fails the attempt, and gives no wrong answer. Not examined further |
| Failing calls of `ff_fork` return late under load | Settled earlier, apart from [a stalled capture](bugs/stalled_capture_outlasts_fork_timeout.md) |
| Cached images are lost under load; a clone enters a covering mount | Settled earlier: [the former](test-suite-failures.md) and [the latter](bugs/clone_enters_covering_mount.md) |

## The job that seemed to hang

The script maps 32,000 items with `clone_count=128` on a pool with two clone hosts. Task sizes follow from the requested count, so each item is a task, and the second fork repeats nearly all of them.

| Pools on one core | Outcome |
|---|---|
| One | Correct after 17 s |
| Three | 6 of 6 runs showed the reported symptom |
| Three, with a timeout of 400 s | 3 of 3 were correct after 154 to 159 s. Each finished 1,000 items every 2 to 7 s for as long as it was watched |
| Three, with the job ended at item 1,500 of the second fork | 28 of 28 runs got there, in 27 to 78 s with the pool's start |

The logs of the reported run were not kept, so a rarer hang is not ruled out. The speed of such small tasks was left as it is.
