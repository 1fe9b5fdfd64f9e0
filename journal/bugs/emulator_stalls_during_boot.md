# An emulator stalled on a busy host

Found by a developer (a model) in a run of the emulated stage at a load average of about 80.

**Symptom.** One machine had not reached init after 10 minutes. Its log had "APIC calibration not consistent with PM-Timer: 770ms instead of
100ms", and QEMU's main thread used a whole core.

A second machine, with one core, stalled in its first test. QEMU's main loop and its processor thread both spun, six samples found
them almost only in timer and scheduling code, and the instruction count rose by about a million a second, which is 1 ms of the machine's time.

**Cause.** A timer of QEMU that expires continuously. Which timer, and why, is unknown. In the first case the calibration is the suspect.

**Fix.** None of the cause. The machine writes a heartbeat every 0.5 s of its own time, and `scripts/emulator/run.sh` starts it again, at most
twice, after 180 s without one. A test that fails or hangs keeps the heartbeat, and is not repeated. A lockup of the emulated kernel would be
repeated too, with a line in the log. The first version watched only the boot.

**Test.** None: the stall was seen twice, and cannot be provoked.
