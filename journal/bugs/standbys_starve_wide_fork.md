# Standbys starved forks and restarts that need most of a host's memory

**Found by** a tester (a model), area `records`: `standbys_starve_wide_fork`, `standbys_starve_restart`.

**Symptom.** Behind a backlog of short forks, such a fork or restart timed out.

**Cause.** The queue took a host with only standbys for free. The host refused, which released the hold, and new standbys kept arriving.

**Fix.** The queue counts the standbys of forks that need no further clone. And for 15 s after a host has refused a clone, it takes
only standbys that leave room for that clone. Cost: such a standby goes to another host, or to one with a clone of its fork.

**Tests.** `StandbyWithoutACloneOccupiesMemory` and `NewStandbysLeaveRoomForARefusedClone`, seen to fail without the fix.

`fork_limit_voids_queue_order` showed the same for `max_fork_count`. The queue still counts no snapshot on a parent's host.
