/* A timer that expires around the pause fires exactly once. */
#include <time.h>

#include "state.h"

enum { kTimerCount = 500, kSpacingNs = 400000 };

static timer_t timers[kTimerCount];
static sigset_t timer_signals;

static void verify(bool is_clone) {
  (void)is_clone;
  bool has_fired[kTimerCount] = {false};
  for (int index = 0; index < kTimerCount; ++index) {
    siginfo_t information;
    EXPECT(sigtimedwait(&timer_signals, &information, &(struct timespec){.tv_sec = 60}) > 0);
    EXPECT(!has_fired[information.si_value.sival_int]);
    has_fired[information.si_value.sival_int] = true;
  }
  EXPECT(sigtimedwait(&timer_signals, NULL, &(struct timespec){0}) == -1);
}

int main(void) {
  sigemptyset(&timer_signals);
  sigaddset(&timer_signals, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &timer_signals, NULL);
  for (int index = 0; index < kTimerCount; ++index) {
    struct sigevent event = {
        .sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN, .sigev_value = {index}};
    const struct itimerspec setting = {.it_value.tv_nsec = (index + 1L) * kSpacingNs};
    EXPECT(timer_create(CLOCK_MONOTONIC, &event, &timers[index]) == 0);
    EXPECT(timer_settime(timers[index], 0, &setting, NULL) == 0);
  }
  fork_and_verify(verify);
}
