# A stalled data disk blocked its host's commits

**Found by.** A tester (a model), area `upgrades`. Script: `stalled_data_disk_blocks_commit.sh`.

**Symptom.** With the daemon's `fsync` blocked, its clone's fork was still running after 75 s, although other hosts had room.

**Cause.** No access to the local disk has a timeout, and the host kept its lease.

**Fix.** Every 10 s the daemon overwrites one byte of its lock file and calls `fdatasync`. While such a probe has lasted over
`disk_timeout_seconds`, the host does not renew its lease, and refuses to read or write replicas. The pool treats it as it does a
partitioned host, and it registers again when the probe returns. The probe does not wait for other files' data, so a large result on a slow disk
does not trigger it. The default of 60 s is the time after which a commit already gives up a remote replica.

| Option | Why not |
|---|---|
| A timeout on the local replica's write | The clone's log, new reservations and reads block too |
| Ending the daemon | A process cannot exit during uninterruptible I/O, so it would not restart. A passing stall of shared storage would end every clone and memory server of the pool |

**Cost.** One small write every 10 s. A stall of over 60 s now costs the host's attempts. The fork still waits for those 60 to 70 s, which the script's
limit of 20 s does not allow for.

**Tests.** `test_host_leaves_the_pool_while_its_disk_stalls`, which also drains the host, and `test_slow_disk_keeps_its_clone`. The old code
lacks their setting; the script failed there.

A reviewer (a model) showed with `stalled_file_system_keeps_its_host_ready.sh` that a file system that also blocks `stat` stopped the monitor before its probe.
That lookup now has the same timeout (`test_host_leaves_the_pool_if_its_file_system_blocks_lookups`).
