# A partition between clone hosts stalled `--sort`

**Found by** a tester (a model), area `followup_map`, with the script `sort_stalls_with_partition_between_clone_hosts`.

**How it showed.** The job stayed at 100%.

**Cause.** Both hosts still took tasks, so they recomputed the runs that the other could not fetch.

**Fix.** A run file that is unreachable in a second round belongs to a live host. `PartitionDetector` covers the graph
of such failures greedily, and later tasks make the selected workers exit with status 0, so they are not restarted.
Cost: the job finishes on fewer hosts, after two fetch timeouts. A new fork without those hosts was rejected, since it
loses all runs and needs the parent. Clone IDs were rejected as names, since another fork reuses them.

**Test.** `test_partition_between_clone_hosts_only_delays_the_merge` in `tests/pool/test_map_sort.py`. Seen to fail with
0.4.0.
