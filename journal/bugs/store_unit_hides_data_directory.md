# The unit of etcd could not reach some data directories

**Found by.** A tester (a model), area `administration`. Scripts: `store_unit_hides_data_directory.sh`.

**Symptom.** etcd never started with a `data_directory` below `/home` or `/etc`.

**Cause.** `ProtectHome` and `ProtectSystem` of `flockfork-store.service`.

**Fix.** Both are removed, as in the daemon's unit.

**Test.** None in the repository; the script runs under the emulator.
