# Why the whole test suite failed, and the postponed changes

Three of four runs on changes after `3e673cad` failed, and one run on that commit hung.

## The postponed changes

Commit `eca30630` has them: CRAM, duplicate marking, filters, preemption and several processes for each Python clone, mixed with bug fixes. The commit after it restores the tree of
`3e673cad`. Its bug fixes were ported singly, each with its file in `bugs/`. Its clearer message for a deadlock in Polars is not ported; that bug is a known issue.

## The failures

| Failure | Cause | Evidence | Change |
|---|---|---|---|
| Nine tests of CRAM and Picard | `REF_PATH` was unset in that environment, so samtools warned about a public server | The warning is in the failed assertion | `tests/conftest.py` sets it, and removes the caller's proxy, AWS and Slurm variables |
| `marked-mixed` and `marked-workers`: status 0 with another output | The same. The checker digests the standard error of `samtools view` with the records | Each of the five printed digests covers exactly 144 bytes too many, the length of that warning. Not rerun. The first guess was the longer path of the checkout | None in the product |
| The backlog episode hung | A preempted job whose snapshot had died | That commit's `suspended_job_waits_for_ever.md` | None: `3e673cad` has no preemption |
| `interrupted_wait` | Still inferred. [The untimed variant](bugs/signal_does_not_interrupt_untimed_wait.md) reproduces, and is fixed | | |
| A refused start ended a hold | [Ported](bugs/refused_start_ends_hold.md) | A forcing unit test | |
| An `imap` test | Its limit assumed one item on each clone, which only the postponed changes break | By reading | None |
| Five tests lost cached images | Hosts evict images under memory pressure, which 30 emulators caused | Inferred | All builds, linters and counting emulators end before the first test on the real clock |
| The hang | `tail --pid` waited for a kernel thread that had got a finished job's process ID | Seen | The script waits for its own children. Two tests hold a pidfd or the namespace instead of a number |

Pools share 32 cores among 12 workers instead of 16. Each test's commands end with it, also on a shared pool. MinIO and Apptainer have fixed versions, and a failed installation stops the run.
No test's limits, timing, workload or seed changed.

The first version of that cleanup also ended a Slurm controller that one test had restarted for the next. Servers now last as long as their pool.

GCC accepted two constructs that the sanitizers' Clang 14 does not: `std::ranges::search`, and an aggregate that is initialized with parentheses. Only the instrumented builds show such errors.

The watchdog's unit test failed under ThreadSanitizer only after earlier tests had left the thread `ff-fanotify`, and passed 6 of 6 runs alone. It now runs in a new process, with the same assertions.

The publication test's `detached-crash` case failed once. It waited until no temporary file was left, then listed them again, and found the staging directory of epoch 3, the live successor. The cause is from reading the test and the log; the race was not forced. The test now lists them again only after a timeout.

`test_clone_whose_first_claim_meets_a_partition_joins_the_queue_afterwards` failed once under ThreadSanitizer, with "every other member has ended". The test was wrong. Its partition lasts 5 s plus two
commands, and it then needed messages of the parent, which end after 8 s without a lease, as documented. With a delay before the healing, partitions of 5.5 and 6.7 s passed, and all four of 8.4 to 10.1 s failed, three with that message.
The clone now claims and completes its task without a message, and a second case heals only after the parent's member has failed. Both require the output.
