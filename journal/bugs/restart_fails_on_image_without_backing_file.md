# Restart fails on image without backing file

Found by a tester (a model), area `memory`.

**Symptom.** A repeat fork takes over the backing file of a host's idle image. If the rest of that image, such as shared memory, is 15/16 of it, the host later reopens it without a file, and cannot run a restarted clone of the earlier fork.

**Cause.** By reading, in `paging/cache/image_cache.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/restart_fails_on_image_without_backing_file.sh`, an expected failure.
