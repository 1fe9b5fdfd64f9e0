# Upgrade breaks detached parent

Found by a tester (a model), area `operator`.

**Symptom.** All hosts follow the documented upgrade: they install the Flockfork package and restart their daemons. The package versions then differ from those of a detached parent's capture, so its tasks get /usr from its first host. A subprocess of a task preloads the shim, which the upgrade has replaced there, so each job fails for good, although one succeeded before.

**Cause.** The shim was a served file like any other.

**Fix.** If the parent has loaded the shim from the path at which a clone's host has it, the tasks get that host's shim, `libflockfork` and `lib/flockfork`. That is what they
get with equal packages, and what the shim exchanges is a stored format. Storing the old files in the image would not help the images that exist.

**Test.** `test_subprocess_of_a_task_starts_after_an_upgrade_of_the_shim`.

**Cost.** Three mounts for each task, if the installation's directory is served or has an overlay.

A task still fails, and names the file, if it needs another package's file that was upgraded on the first host and that the image has not stored.
