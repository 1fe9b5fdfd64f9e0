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
securebits. For these the daemon injects system calls through a trampoline in libflockfork. It first
writes the thread's registers and mask below the red zone, and the code after the `syscall`
instruction restores them with `iretq`. The daemon normally stops the thread before that code. If
the daemon dies, the thread repairs itself. `snapshot_test` kills a daemon at 150 instants of a
capture and checks registers, masks and blocking calls after each.

A timed wait that is interrupted continues as `restart_syscall`, and the kernel forgets the original
number, which a clone of a second fork needs. Returning `EINTR` there would be visible to programs.
Restarting the parent's call in full would let frequent forks starve its timeouts. The kernel ignores
but keeps the upper half of `rax`, so the number is stored there.

## Results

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
would no longer interrupt a blocking call. Neither was built.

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

## Mapping flags

`MADV_DONTFORK` and `MADV_WIPEONFORK` are visible only in smaps, which inspects every resident page.
The first attempt therefore pauses without smaps. If the snapshot then lacks a mapping or has a wiped
one, the capture is repeated with smaps inside the pause.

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
