/* A signal ends pause(2) in a clone whose thread has yet to fetch the page of that call. */
#include <time.h>

#include "state.h"

enum { kThreadCount = 20, kSpacingNs = 15000000 };

static struct Waiter {
  atomic_int tid;
  timer_t timer;
} waiters[kThreadCount];

static void handle_signal(int signal_number) { (void)signal_number; }

static void* wait_for_signal(void* argument) {
  struct Waiter* waiter = argument;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1};
  event._sigev_un._tid = gettid();
  EXPECT(timer_create(CLOCK_MONOTONIC, &event, &waiter->timer) == 0);
  waiter->tid = gettid();
  while (true) {
    pause();
    waiter->tid = 0;
  }
}

/* The parent's threads resume in user mode, and so can miss a signal, as after SIGSTOP. */
static void verify(bool is_clone) {
  const time_t deadline = time(NULL) + 30;
  for (int index = 0; is_clone && index < kThreadCount; ++index) {
    while (waiters[index].tid != 0 && time(NULL) < deadline) usleep(10000);
    EXPECT(waiters[index].tid == 0);
  }
}

int main(void) {
  EXPECT(signal(SIGUSR1, handle_signal) != SIG_ERR);
  for (int index = 0; index < kThreadCount; ++index) {
    start_thread(wait_for_signal, &waiters[index]);
    wait_until_thread_sleeps(&waiters[index].tid);
  }
  for (int index = 0; index < kThreadCount; ++index) {
    const struct itimerspec setting = {.it_value.tv_nsec = (index + 2L) * kSpacingNs};
    EXPECT(timer_settime(waiters[index].timer, 0, &setting, NULL) == 0);
  }
  fork_and_verify(verify);
}
