/* A periodic timer whose signal is pending at the fork queues no second one. */
#include "state.h"

static sigset_t signals;
static timer_t timer;

static void verify(bool is_clone) {
  (void)is_clone;
  usleep(50000);
  /* Each expiration that has found the signal pending counts as an overrun. */
  siginfo_t signal;
  EXPECT(sigwaitinfo(&signals, &signal) == SIGRTMIN && signal.si_overrun > 0);
}

int main(void) {
  sigaddset(&signals, SIGRTMIN);
  EXPECT(sigprocmask(SIG_BLOCK, &signals, NULL) == 0);
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN};
  EXPECT(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  EXPECT(timer_settime(timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1}}, NULL) == 0);
  fork_and_verify(verify);
}
