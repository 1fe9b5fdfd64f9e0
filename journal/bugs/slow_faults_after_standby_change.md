# Two reports of slow or repeated page delivery

**Found by.** The promise checker, and a tester (a model), area `transport`.

## A clone received 64 KiB every 3.2 s after all faults had ended

**Cause.** Inferred: a standby that was still filling preceded a complete one, so each fault on a missing page took 3 s.

**Fix.** Commit 87cff64 puts the complete standby first.

**Test.** `CompleteStandbyPrecedesAnOlderOneThatIsStillFilling` checks that order. No test reproduces the slow faults themselves, so the cause remains unproven.

## One receiver at a tenth of the link rate made the server send 2.01 images

That is within the documented bound, and no code was changed for it. `page_simulator --image-mib 64 --link-mbit 1000 --slow-rate-fraction 0.1`
gives 1.03 to 1.10 images for 4 and 16 clones, with multicast and on the relay. It was not measured again on real daemons.

For hosts without CPU time, see `fault_replies_overflow_saturated_link.md`: the simulator shows no stall.
