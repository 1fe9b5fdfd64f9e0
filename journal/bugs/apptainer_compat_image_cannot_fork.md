# Files on a container's FUSE mount failed the fork

Found by a tester (a model), area `pipelines`: `apptainer_compat_image_cannot_fork.sh`.

**Symptom.** Under rootless `apptainer exec --compat`, the fork failed with "fstat(fd=60) failed: Permission denied".

**Cause.** FUSE denies `stat` and `open` to a process outside the mount's user namespace, even to root.

**Fix.** Such a file is copied during the pause: a mapping from the guest's memory, and an open file through the guest's
own description, whose size is found by bisection. The cost is that of any copied file, also for a large index.

That fixes `--underlay`. With `--compat` or `--writable-tmpfs` the root directory itself is such a mount, so the daemon
cannot reach the mounts below it. A child of the daemon in that user namespace was rejected, because the user has every
capability there. Instead the snapshot process opens each outermost mount, through a new command of the agent, and the
daemon verifies that the descriptor is the root of that mount. As with any image, the root's own files are missing in a clone.

**Tests.** `test_fuse_mount_of_a_user_namespace_is_copied`, which failed on the old code, and `test_apptainer_image_file`,
whose new case is that of the script.
