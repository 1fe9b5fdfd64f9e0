# Implosion after a takeover, a partition or simultaneous restarts

Found by a tester (a model), area `transport`: `standby_takeover_implosion`, `server_partition_implosion`,
`simultaneous_restarts_implosion`.

**Symptom.** With 64 clones, a standby sent 2,334 MiB for a 50 MiB image and was unfinished after 100 s. A partition of 4 s cost 7 images,
and 16 restarts on cold hosts over 20.

**Cause.** A page went to the group at most once, so every host pulled its own copy of what all had missed. Each unicast stream has its own
initial and minimum rate, and their sum overflowed the link.

**Fix.** The server queues a page for the group again when three members pull it at about the same time. A host sends pulled pages to four
others at a time. A successor counts as sent only the pages whose bytes it has seen on a group stream.

| Images that the server sent to 64 simulated clones, relay and multicast | Takeover | Partition | Restarts |
|---|---|---|---|
| Before | 52 and 51, unfinished | 12 and 17 | 50 and 51, unfinished |
| With common misses | 11 and 15 | Under 4 | Under 4 |
| Also the successor's set | Unchanged | | |
| Also four streams | 2.7 and 3.3 | Under 4 | Under 4 |

The reported cause, offers that count as sent, made no difference in this scenario. The remaining storm began before the takeover: the hosts
give their server up after 0.8 s and query their siblings, and all of them reach the standby, which serves only after 1.3 s. Cost: a fifth
host that catches up from one source waits for its turn.

**Test.** `ImplosionTest` in `tests/simulator/implosion_test.cc`. All six cases failed before the fix.

After these changes, 450 new seeds of `liveness_simulator` (150 each from 901000, 902000 and 903000) broke no bound.
