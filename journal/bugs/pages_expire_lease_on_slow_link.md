# Pages made a host on a slow link lose its lease

**Found by.** A tester (a model), area `transport`, as a lead. Script: `pages_expire_lease_on_slow_link.sh`.

**Symptom.** One of four clone hosts had 1 Mbit/s. In two of four runs its lease expired, which fails a clone with `max_attempts` 1.

**Cause.** By reading: a stream starts at 25 MB/s and never falls below 4 Mbit/s, so it keeps the link's queue full. The local pool's queue holds 256 KiB, which is
2 s at that rate, and a renewal times out after 1.5 s.

**Fix.** Open. The attempts at a lower minimum rate in `fault_replies_overflow_saturated_link.md` failed in the simulator, which has no leases.
With a minimum of 0.5 Mbit/s this script failed in 3 of 8 runs, against 5 of 8, so that was undone. Each failure came within 8 s, which suggests the stream's initial rate.
A longer lease would delay the detection of every failure.

**Test.** The script, as an expected failure.
