# Files on a container's FUSE mount failed the fork

Found by a tester (a model), area `pipelines`: `apptainer_compat_image_cannot_fork.sh`.

**Symptom.** Under rootless `apptainer exec --compat`, the fork failed with "fstat(fd=60) failed: Permission denied".

**Cause.** FUSE denies `stat` and `open` to a process outside the mount's user namespace, even to root.

**Fix.** Such a file is copied during the pause: a mapping from the guest's memory, and an open file through the guest's
own description, whose size is found by bisection. The cost is that of any copied file, also for a large index.

That fixes `--underlay`. With `--compat` or `--writable-tmpfs` the root directory itself is such a mount, so the daemon
cannot inspect the mounts below it, and now refuses the fork by name. A child of the daemon in that user namespace was
rejected, because the user has every capability there.

**Test.** `test_fuse_mount_of_a_user_namespace_is_copied`. It failed on the old code.
