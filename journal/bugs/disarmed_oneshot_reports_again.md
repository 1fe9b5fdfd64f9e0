# A disarmed EPOLLONESHOT target reported again

Found by a tester (a model), area `memory`: `disarmed_oneshot_reports_again.sh`.

**Symptom.** The clone got a hang-up that the parent had consumed.

**Cause.** `EPOLL_CTL_ADD` always arms `EPOLLHUP` and `EPOLLERR`.

**Fix.** Disarmed targets are added first, and their report is consumed. A target that hangs up only later in the clone
still reports that once.

**Test.** `tests/state/descriptor_limits.c`. On the old code it failed at an earlier check.

`disarmed_oneshot_reports_hangup.sh` (area `review_memory`) showed the later hang-up. The restore now makes each
disarmed end of a pipe or socket pair report once, before the channel gets its data. `tests/state/disarmed_targets.c`
failed on the old code.
