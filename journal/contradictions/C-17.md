# C-17: clones after the end of an allocation

"Only during" cannot hold to the instant. A host learns of the end from `slurmctld`, and cannot while that does not
answer. Ending clones at the first failed query would fail healthy jobs at each restart of the controller. The guarantee
now says that clones start only during the allocation and end at the first poll after it. A `map` job inside the
allocation ends at once, with its command.

No implementation can do better in an outage. Take two executions in which `slurmctld` stops answering this host, and in one of which the job
is then cancelled. The host sees the same in both. `docs/slurm.md` promises that clones continue for `slurm.outage_timeout_seconds` in the other, so they
continue in both, as Slurm's own processes on that node do. Without an outage, any query leaves the time since its answer, so a shorter interval narrows the gap
and cannot close it. Only a hook that Slurm waits for, such as an epilog, could. That is the site's configuration, and was not built.
