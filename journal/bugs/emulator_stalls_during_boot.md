# An emulator with parallel cores stalled during its boot

Found by a developer (a model) in a run of the emulated stage at a load average of about 80.

**Symptom.** One machine had not reached init after 10 minutes. Its log had "APIC calibration not consistent with PM-Timer: 770ms instead of
100ms", and QEMU's main thread used a whole core.

**Cause.** Inferred from that line: the host descheduled the emulator during the calibration, which left a timer that fires too often.

**Fix.** `scripts/emulator/run.sh` repeats a boot that has not reached init after 180 s. No test is repeated. `nolapic_timer` would avoid the
calibration, but would change the tests' timers.

**Test.** None: the stall was seen once.
