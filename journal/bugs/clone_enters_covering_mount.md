# A clone entered the mount that covered its parent's working directory

Found by a run of `test_working_directory_is_not_the_mount_that_covers_it` under load.

**Symptom.** The clone read a file of the covering mount, which its parent's working directory does not have.

**Cause.** The capture looks the path up with `RESOLVE_CACHED`, and took `EAGAIN` for not covered. The kernel gives that if any mount of the
machine changes meanwhile, and also for a name that is not cached.

**Fix.** The lookup is repeated, and a lasting `EAGAIN` is decided from `mountinfo`. Repeating alone was the first fix, and left the
uncached name.

**Test.** That test's case `uncached`, which covers the directory with a new overlay. The race itself is not forced.
