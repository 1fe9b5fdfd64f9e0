# `changing_threads` stalled on the emulated Linux 6.1

Found by a reviewer of the documents (a model): entries C1 and T1.

**Symptom.** On one emulated core, the test had not ended after 7 real minutes. On parallel cores with the real clock, one fork took 110 s. The test
was then moved to parallel cores with a slower clock.

**Cause.** The second symptom needs no Flockfork. The same threads and 500 us timer, without any fork, overload a machine with the real clock: on a
busy host it delivered 664 of 10,000 signals and started 114 threads in 5 s, against 8,974 and 10,700 on the host itself. In another run with that
clock, even `flockfork local up` exceeded 120 s.

The first symptom no longer occurs. Nine runs on one core, whose clock counts instructions, took 6.2 to 7.5 emulated seconds and about 100 s of real
CPU time each. The old run had not reached its emulated timeout either, so it may have been only slow, or a defect of QEMU
(`emulated_kernel_double_fault.md`, `emulator_stalls_during_boot.md`). Which of these it was is not known.

**Fix.** The test runs on one core again, unchanged, and on parallel cores as well.

**Test.** `test_threads_start_and_exit_during_the_fork` in `tests/state/test_process_state.py`.
