# The recovery of `--sort` filled the submitting host's disk

**Found by** a tester (a model), area `followup_map`, with the script `sort_recovery_fills_submitting_disk`.

**How it showed.** After a host's loss, the peak use rose from 34 to 52 MB, and a disk with 10% to spare ran full.

**Cause.** Finished ranges behind a failed one were spooled and never freed.

**Fix.** They are discarded and merged again. Cost: up to three ranges for each host, in each recovery. Freeing the
spool would have left its peak.

**Test.** The script passes. It needs a race between the fault and the ranges, so no test shows the disk use;
`test_runs_of_host_lost_during_merge_are_recomputed` covers the repeated merge.
