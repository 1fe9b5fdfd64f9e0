# A timerfd that expired as it was captured never fired

Found by a tester (a model), area `memory`.

**Symptom.** With 900 one-shot timers, a clone's read blocked within 15 forks.

**Cause.** From the expiration until the interrupt, the kernel reports no remaining time and no tick, as for a disarmed timer. The capture also read
those two values at different instants, so by reading a timer could fire twice, and a periodic one could stop.

**Fix.** Both come from one read of `fdinfo`. A timer that was armed when the descriptors were listed, and now looks disarmed, gets 1 ns. One
that looked disarmed then is read again 2 ms after the listing.

**Open.** No call on the descriptor distinguishes the two states. So, by reading, a timer is still lost if it expires just before the listing, and its interrupt is over 2 ms late.
`timerfd_with_late_interrupt_is_lost.sh` provokes that order, but cannot delay an interrupt, and has not shown the loss.

**Cost.** A disarmed timerfd prolongs the pause by up to 2 ms.

**Test.** `src/checkpoint/files/timer_capture_test.cc`, on the kernel's texts for each order of events.
