# A drain delayed the repair of a lost host

Found by a tester (a model), area `operations`. Scripts: `long_drain_blocks_repair_of_a_lost_host`.

**Symptom.** Results of 9 bytes kept one replica for as long as a slow drain ran.

**Cause.** The janitor evacuated one host after another.

**Fix.** Each host has its own thread, with separate limits of eight for drains and losses. Two moves of one
result can now race, so a move requires that the ledger's hosts are unchanged.

**Test.** `test_slow_drain_does_not_delay_the_repair_of_a_lost_host`. It fails on 0.4.0 (seen).
