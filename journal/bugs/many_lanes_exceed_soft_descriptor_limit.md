# The soft descriptor limit failed jobs

**Found by** a tester (a model), area `map_data`, with the scripts `many_lanes_exceed_soft_descriptor_limit` and
`worker_slots_exceed_soft_descriptor_limit`.

**How it showed.** 1,200 lanes, or a worker with a task for each of many cores, failed with `EMFILE`.

**Cause.** The command and the worker kept the user's soft limit, and the slot count ignored it.

**Fix.** Both raise it to the hard limit; the program keeps its own. The worker starts a slot only for each 32
descriptors. Opening lanes late was rejected, since a lane that is renamed or replaced during the job would then change
the result. `SplitLanePaths` tries at most `PATH_MAX` bytes.

**Test.** `test_lanes_and_worker_are_not_bound_by_soft_descriptor_limit` in `tests/pool/test_map.py`, seen to fail with
0.4.0, and `SlotPolicyTest.DescriptorLimitBoundsTheSlotCount`.
