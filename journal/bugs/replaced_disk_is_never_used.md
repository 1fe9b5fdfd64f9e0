# A disk that replaces the data directory is used only after a restart

**Found by** a tester (a model), area `upgrades`.

**Symptom.** After an empty disk was mounted over `data_directory`, the running daemon refused clones and replicas.

**Decision.** No code was changed. A running daemon cannot tell a new disk from the empty mount point of one that has
vanished, and its lock is on the old one. Jobs avoid the host meanwhile. `docs/operations.md` now has the restart as a
step.
