# Container clone mounts unmasked procfs

Found by a tester (a model), area `files`.

**Symptom.** A container masks a file of /proc, so the kernel lets none of its processes mount another procfs. Its clone can mount one, as a nested sandbox does, and reads the masked file there.

**Cause.** By reading, in `restore/confinement/confinement_restore.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/container_clone_mounts_unmasked_procfs.sh`, an expected failure.
