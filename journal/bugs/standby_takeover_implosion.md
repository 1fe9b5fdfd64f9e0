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

## On real daemons

`tests/traffic_matrix.py`: 64 clones, 48 MiB, 100 Mbit/s, one run of each case. The machine's load was over 200 on 32 cores, so the times say little.
Every clone verified every word. The bounds are 4 images for a server and 2 for each attempt; cached hosts have half of the image.

| Fault | Fan-out | Hosts | Seconds | Images from the busier server | Images from all hosts, per attempt |
|---|---|---|---|---|---|
| takeover | multicast | cold | 10 | 0.81 | 0.05 |
| takeover | multicast | cached | 7 | 0.62 | 0.21 |
| takeover | relay | cold | 36 | 1.14 | 1.06 |
| takeover | relay | cached | 9 | 0.64 | 0.55 |
| partition | multicast | cold | 11 | 1.1 | 0.03 |
| partition | multicast | cached | 8 | 0.9 | 0.34 |
| partition | relay | cold | 30 | 1.46 | 1.34 |
| partition | relay | cached | 10 | 0.77 | 0.56 |
| restarts | multicast | cold | 18 | 2.32 | 0.07 |
| restarts | multicast | cached | 15 | 2.16 | 0.04 |
| restarts | relay | cold | 26 | 2.93 | 1.09 |
| restarts | relay | cached | 16 | 1.81 | 0.6 |

A second run of the matrix, after the last change to flow control, had at most 3.11 and 1.31 images. Its restarts on the relay with cached hosts took 83 s, for an
unknown reason; three repetitions took 12 to 19 s. `test_64_clones_cause_no_implosion` runs two cases. With 0.4.0 both fail, at 27 and 24 images.
