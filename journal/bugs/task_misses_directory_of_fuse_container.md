# A task under `apptainer --compat` listed a directory of the image as empty

Found by a developer (a model), as the remainder of `apptainer_compat_task_misses_file_silently.md`.

**Symptom.** A task's `glob("/opt/*.txt")` found nothing, the program used its default, and `map` exited 0. Without `--compat` the job fails.

**Cause.** The child that enters the container's user namespace looked only for missed regular files.

**Fix.** That child runs the comparison of every other container, and returns its error. The first version hung in `statx`: with `STATX_BTIME`,
fuse-overlayfs 1.16 on libfuse 3.18.2 never answers, as a plain `stat -c %w` in the container shows. So the image's directories count as not shared without that call.

**Cost.** One `fork(2)` for each task that reports a new path outside the bind mounts. It was one for each missed path.

**Test.** `test_task_cannot_miss_a_directory_below_a_fuse_root`, seen to fail on the old code.
