# A wide fork starved beside a host with a full disk

Found by a tester (a model), area `rcluster`.

**Symptom.** A fork that needed all three healthy hosts timed out after 60 s, while small forks with restarts kept running.

**Cause.** A fork forgot a host's refusal only after a restore there. Its grants included the full host, so its rounds ended before any restore, and each healthy host that had once been
busy stayed on its list of refusing hosts. Too few hosts remained, so the queue held none for it. [An earlier attempt](refusing_host_starves_restarts.md) changed the hold instead, and was undone.

**Fix.** A host that had refused for lack of room leaves that list when it accepts a reservation. The hold is unchanged, so a fork that needs the full host still keeps no other one free.

**Test.** `HostThatHasRoomAgainIsNoLongerListedAsRefusing`, seen to fail without the fix.
