# Upgrade breaks detached parent

Found by a tester (a model), area `operator`.

**Symptom.** All hosts follow the documented upgrade: they install the Flockfork package and restart their daemons. The package versions then differ from those of a detached parent's capture, so its tasks get /usr from its first host. A subprocess of a task preloads the shim, which the upgrade has replaced there, so each job fails for good, although one succeeded before.

**Cause.** By reading, in `src/files/view/file_view.cc`, `src/files/reader/file_description.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/upgrade_breaks_detached_parent.sh`, an expected failure.
