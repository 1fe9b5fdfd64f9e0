# Broken controller mount fails job

Found by a tester (a model), area `storage`.

**Symptom.** If the file system's client dies on the host of a detached job's controller, the job fails for good after one attempt, although the other hosts have the mount.

**Cause.** Most calls turn `ENOTCONN`, `EIO` or `ESTALE` into a final error.

**Fix.** Before any failure becomes final, the controller probes the job's directories. If that fails, the job moves. See [the design](../detached-job-retries.md).

**Cost.** One `statfs` and `statx` for each directory of a failing job.

**Test.** `test_fault_of_one_host_only_delays_jobs` with `broken_mount` and `missing_mount`. In the scheduler's role those cases also pass without the fix, since their first error was already retried; only the script, whose controller wrote the output itself, showed the bug.
