# The report missed a task's peak memory

Found by a run of the whole suite, in which `test_map_reports_the_usage_of_its_tasks` got 11 MB for a task that held 40 MiB for half a second.

**Cause.** Without cgroups, the daemon samples `/proc`, and waits 100 times as long as the last sample took, so that sampling takes 1% of a core.
It took the elapsed time for the cost. A sample that waited 5 ms for a core or a lock thus postponed the next one beyond the task's end.

**Evidence.** The failed run's logs do not show the intervals. With each `getdents64` of the daemons delayed by 2 ms (`strace --inject`), the
unchanged test failed 5 of 5 times on the old code, with 8 to 15 MB, and passed 5 of 5 times with the fix.
A first attempt also traced the clones, which then could not be restored; `--detach-on=execve` ended that.

**Fix.** `SampleUntilExit` takes the thread's CPU time for the cost.

**Test.** `BlockedMeasurementDoesNotPostponeTheNext`. It fails with the elapsed time in place of the CPU time (seen).
