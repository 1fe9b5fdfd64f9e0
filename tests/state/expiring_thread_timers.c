/* A timer that signals one of many threads, and expires around the pause, fires exactly once. */
#include <time.h>

#include "state.h"

enum { kThreadCount = 64, kTimersPerThread = 4, kSpacingNs = 400000 };

static timer_t timers[kTimersPerThread * kThreadCount];
static pthread_t threads[kThreadCount];
static pthread_barrier_t barrier;
static sigset_t timer_signals;

static void* receive_signals(void* first_timer) {
  struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN};
  event._sigev_un._tid = gettid();
  for (long index = 0; index < kTimersPerThread; ++index) {
    EXPECT(timer_create(CLOCK_MONOTONIC, &event, (timer_t*)first_timer + index * kThreadCount) ==
           0);
  }
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < kTimersPerThread; ++index) {
    EXPECT(sigtimedwait(&timer_signals, NULL, &(struct timespec){.tv_sec = 30}) > 0);
  }
  EXPECT(sigtimedwait(&timer_signals, NULL, &(struct timespec){0}) == -1);
  return NULL;
}

static void verify(bool is_clone) {
  (void)is_clone;
  pthread_barrier_wait(&barrier);
  for (int index = 0; index < kThreadCount; ++index)
    EXPECT(pthread_join(threads[index], NULL) == 0);
}

int main(void) {
  sigemptyset(&timer_signals);
  sigaddset(&timer_signals, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &timer_signals, NULL);
  EXPECT(pthread_barrier_init(&barrier, NULL, kThreadCount + 1) == 0);
  for (int index = 0; index < kThreadCount; ++index) {
    threads[index] = start_thread(receive_signals, &timers[index]);
  }
  pthread_barrier_wait(&barrier);
  for (long index = 0; index < (long)kTimersPerThread * kThreadCount; ++index) {
    const struct itimerspec setting = {.it_value.tv_nsec = (index + 1) * kSpacingNs};
    EXPECT(timer_settime(timers[index], 0, &setting, NULL) == 0);
  }
  fork_and_verify(verify);
}
