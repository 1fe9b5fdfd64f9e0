# Capture: how to stop a parent briefly and without harm

The pause must be a bare `fork(2)` plus 3 ms, and the parent must survive a daemon that dies at any
instant. Figures are from `build/bench/capture_benchmark build/bench/capture_guest MIB huge|small
THREADS` on a 32-core virtual machine under a load average of 27 to 60 from other work, as medians of
five forks. They are noisy; the bare fork alone varies by 2x.

## Mechanism

| Option | Verdict |
|---|---|
| A signal to each thread, with everything in the guest | Not built. It cannot stop a thread that blocks the signal, makes blocking calls fail with `EINTR`, and leaves the daemon trusting the guest about its credentials. |
| ptrace for everything, with injected code | Not built. A daemon that dies leaves threads with foreign registers, and 64 `rt_sigaction` calls would cost 128 stops. |
| **ptrace to stop and read; an agent on the calling thread for the rest** | Chosen. |

Three values can be read only by the thread itself: its signal stack, its clear-TID address and its
securebits. For these the daemon sends the thread through a trampoline in libflockfork. It first
writes the thread's registers and mask below the red zone, and the end of the trampoline
restores them with `iretq`. The daemon normally stops the thread before that code. If
the daemon dies, the thread repairs itself. `snapshot_test` kills a daemon at 150 instants of a
capture and checks registers, masks and blocking calls after each.

A timed wait that is interrupted continues as `restart_syscall`, and the kernel forgets the original
number, which a clone of a second fork needs. Returning `EINTR` there would be visible to programs.
Restarting the parent's call in full would let frequent forks starve its timeouts. The kernel ignores
but keeps the upper half of `rax`, so the number is stored there.

## First results

| Parent | Bare fork | Pause |
|---|---|---|
| 4 GiB, huge pages, 1 thread (four runs) | 3.9, 4.7, 6.4, 7.1 ms | 5.1, 5.2, 6.3, 5.9 ms |
| 40 GiB, huge pages, 1 thread | 36 ms | 36 ms |
| 4 GiB, 4 KiB pages, 1 thread (three runs) | 207, 172, 151 ms | 218, 180, 210 ms |
| 4 GiB, huge pages, 8 threads | 5.2 ms | 9.2 ms |
| 4 GiB, huge pages, 64 threads | 6.2 ms | 26 ms |
| 4 MiB with 1, 8, 64 threads, load average 18 | about 0.3 ms | 1.7, 3.6, 15.4 ms |

**Miss:** each thread adds 0.2 to 0.3 ms, so the target holds up to about seven threads. A thread is
woken eight times (the interrupt, two stops for each of three calls, the detach), and a profile puts
the cost in the wake-ups, which are exits to the hypervisor here. One pass through a trampoline that
makes all three calls would halve that, but the securebits would then be the guest's claim. Letting
threads answer after they resume would need two wake-ups, but a signal that arrived during the pause
would no longer interrupt a blocking call. The first is described below.

## Parallel tracers

The wake-ups are serial in one tracer, so the guest's threads are now divided among up to eight
tracers: at least four threads each, and at most one tracer for two cores. Pause of a 4 MiB parent as
the median (worst) of five forks, old and new interleaved, under a load average of 51 on 32 cores:

| Threads | One tracer, ms | Parallel tracers, ms |
|---|---|---|
| 8 | 3.8 (4.1), 7.6 (16), 3.4 (20) | 3.5 (3.9), 6.5 (6.6), 3.0 (6.1) |
| 64 | 20.9 (63), 20.2 (25), 19.3 (22) | 16.1 (44), 16.2 (17), 15.0 (17) |

The guess was a gain of four times or more with 64 threads; it is about 20%. No core was idle, and an
idle machine was not measured. Under loads of 83 and 134 there was no consistent difference: the
medians with 64 threads were 21 to 54 ms with one tracer and 18 to 91 ms with eight.

## Three wake-ups per thread

A scheduler trace showed why more tracers had gained so little. Each ptrace request that wakes a thread
on an idle core sends an inter-processor interrupt, which is a 15 us exit to the hypervisor, and sends
it while holding the signal lock that all threads of the process share. So the wake-ups are serial
whatever the number of tracers, and only their number matters.

A thread now makes all its queries in one run and stops itself with `SIGURG`. `SIGSTOP` or a breakpoint
would harm the parent if the daemon had died; a spurious `SIGURG` does not. If the program's own
`SIGURG` arrives first, the daemon queues it again and steps the thread through its system calls.
[confinement.md](confinement.md) says why the answers can be trusted.

Pause beyond a bare fork with 64 threads, on 16 reserved cores of a busy machine, medians of nine forks.
The machine's noise is about 1 ms.

| Change | Before, ms | After, ms |
|---|---|---|
| One run for all queries (single runs; both in a noisy minute) | 24.6 | 19.0 |
| The next three changes together | 8.2 | 5.6 |
| - Attach before the pause: the stop phase alone | 3.0 | 1.4 |
| - Describe and query in one round of the tracers: those phases alone | 3.4 | 2.6 |
| - List files and mappings during the queries: their share of the pause | 1.1 | 0.1 |
| Read status files and vector registers during the fork | 5.6 to 6.4 | 5.9 |
| 8, 4 and 2 tracers | | 5.7, 5.6, 6.9 |

Wrong guess: the description costs 65 of a tracer's 115 us per thread, so moving it behind the fork
should have halved the query phase. With eight tracers that phase stayed at 2.6 ms, because it is bound
by the signal lock. The change is kept for hosts with one tracer, where its gain was not measured alone.
The limit is now four tracers.

On a quiet 32-core machine, for 4 GiB on huge pages, old and new alternately, as bare fork / pause in ms:

| Threads | Eight wake-ups | Three wake-ups |
|---|---|---|
| 1 | 2.8 / 4.5, 3.1 / 4.5, 3.0 / 4.8 | 3.9 / 4.6, 3.0 / 4.4, 3.3 / 4.2 |
| 8 | 2.9 / 6.1, 2.9 / 6.1, 3.1 / 6.0 | 3.5 / 5.5, 3.6 / 4.9, 3.1 / 5.0 |
| 64 | 2.9 / 17.4, 3.6 / 13.5, 3.6 / 12.7 | 3.8 / 8.2, 3.8 / 8.8, 4.1 / 8.0 |

**Miss:** 64 threads add 3.9 to 5.0 ms. On 2 cores, with one tracer, they add 6.5 ms, and 8 threads
1.5 ms. Three rounds of 63 interrupts take 2.8 ms, and one thread's pause
adds another 1 ms.

| Further option | Verdict |
|---|---|
| Pin each thread to its tracer's core, so that no interrupt is needed (`experiments/pinned_tracees`) | For the queries alone, 7.6 to 7.1 and 7.7 to 7.5 ms; for the stop too, 5.9 and 6.0 ms, against a bare fork of 1.2 ms. Rejected: it still misses, and a daemon that dies would leave the parent's threads pinned. |
| Run the queries during the fork | Not built. A thread that returns to user mode writes its rseq area, and that page fault waits for the fork. |
| Read the three values with a BPF task iterator | Not built. It saves one round of three, and needs BTF and a further library. |

## What the 64 threads cost

Timestamps in one pause of 4 GiB with 64 threads, on 16 reserved cores of a busy machine, in ms beyond the fork:

| Stop the others | Agent's report, stop the caller | Queries | Files and copies | Start the fork | Resume |
|---|---|---|---|---|---|
| 1.8 | 0.4 | 2.6 | 0.4 | 0.1 | 1.0 |

A profile puts about 1 ms in each of `PTRACE_INTERRUPT`, `PTRACE_CONT` and `PTRACE_DETACH`, at the release of the lock
under which they wake the thread, and another in waiting for that lock.

The calling thread now has a tracer of its own, so the agent's report overlaps the other threads' queries, and a stop
writes registers only if they have changed. To find the floor, `experiments/pause_without_queries` leaves the other
threads' queries out, which makes their clones wrong. Pause minus bare fork in ms, on a quiet 32-core machine, alternately:

| 64 threads | Before | After | Without queries |
|---|---|---|---|
| 32 cores | 4.3, 4.7, 4.8 | 4.4, 4.2, 4.0 | 3.7, 3.6, 3.1 |
| 2 cores | 5.9, 6.0, 6.6 | 5.6, 5.1, 5.6 | |

**Miss.** Stopping and resuming 63 threads, with the work for a single thread, already exceeds 3 ms here. So no way
to get the three values, BPF included, would meet the target on this hypervisor.

| Further option | Verdict |
|---|---|
| Keep all cores awake with `SCHED_IDLE` loops | Stop, queries and resume took 1.6, 2.7 and 1.3 ms. Wrong guess: that the cost was waking a halted core. It is the same with a running one. |
| 2 or 8 tracers for the other threads | No gain above the noise of the busy machine. |
| Probe for external pagers during the queries | 0.2 ms, but a clone's inherited memory would be described while its threads run. A test forbids that. |
| Collect the answers during the fork | Not built. The snapshot would contain the recovery frames, and removing each afterwards costs a copy-on-write fault. |
| Query before the pause, and trace system calls until it | Not built. It gains at most the last column, and adds four wake-ups per thread to the start latency. |

## After the pause

The Landlock test of the snapshot has 38 stops. With the snapshot on the tracer's core it takes 0.7 ms
instead of 1.7 ms; that process is the daemon's own, so pinning is harmless. One worker thread now serves
a whole capture, and opens the mapped files while the tracer attaches. From the call to the descriptor,
a 4 GiB parent takes 7.3 to 8.3 ms with one thread (7.6 to 8.3 before), and 13.7 to 15.2 ms with 64
(19.5 to 23.3 before). With one thread, the fork is 3.3 ms of that, and the probe for the flags 1.2 ms.

## Copying shared memory

Up to 16 threads read the object's file, skipping its holes, into huge pages: 74 ms for 1 GiB on the
quiet machine. On the busy one, alternately with the earlier copy by one thread from `/proc/PID/mem`,
it took 268 and 177 ms against 1,156 and 1,275 ms. The three changes were not timed apart.

## Mapping flags

`MADV_DONTFORK` and `MADV_WIPEONFORK` are visible only in smaps, which inspects every resident page.
The first attempt therefore pauses without smaps. If the snapshot then lacks a mapping or has a wiped
one, the capture is repeated with smaps inside the pause. (Wiped memory was later left wiped; see
[fork-detection.md](fork-detection.md).)

Wrong guess: that reading the snapshot's smaps after the pause would be cheap. The kernel also walks
a large mapping twice when its entry overflows the read buffer. Now the snapshot marks all but the
start of each large mapping `MADV_DONTFORK` and forks a probe, whose smaps has the same flags and
hardly any pages. Capture time beyond the pause for 4 GiB, old and new alternately:

| Pages | smaps of the snapshot | smaps of the probe |
|---|---|---|
| Huge | 13.2, 9.0, 14.1 ms | 3.4, 3.0, 4.2 ms |
| 4 KiB | 141, 141, 169 ms | 13, 13, 12 ms |

## Reading the snapshot

`/proc/PID/mem` gives 3.0 to 4.4 GB/s per thread on huge pages and 2.6 to 3.1 GB/s on 4 KiB pages,
in blocks of 64 KiB. It leaves copy-on-write intact and needs no context switch. A read inside the
snapshot process is faster by itself, but its bytes would need a second copy and two wake-ups to reach
the daemon, so it was not built. The snapshot process only faults in pages that a clone lacks.

## Bugs that testing found

- When the deadline expired in mid-capture, the agent's answer failed with `EPIPE` and it returned
  without reading the final command. The library parsed that command as the reply, and `ff_fork`
  returned 1 in the parent. The agent now ignores send errors.
- A clone that was killed during its restore had empty files in `/proc`, and an unchecked index into
  one aborted the daemon.
- A timer that expired between the reading of its setting and that of the pending signals fired twice.
  The opposite order would lose it, so a timer whose signal is pending is now read again.
- A guest that was killed during the pause stalled the capture, because `waitid` reports a main
  thread only after the tracer has reaped the others. The wait now also checks the thread's state.
- `GuestContinuesWheneverTheDeadlineExpires` failed once, without a recorded message, and not again in
  over 70 runs. The suspected cause is that `join` returns before an exiting tracer has detached, so
  the next capture sees a debugger. `TracerThread` now waits for the exit.
- By reading: the recovery frame can lie below a full coroutine stack, so its bytes are put back.
  `PAGEMAP_SCAN` on a dying snapshot can report no pages, which would record everything as zero, so
  the snapshot must answer a challenge after the scan.
