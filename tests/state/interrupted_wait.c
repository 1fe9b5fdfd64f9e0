/* A signal that arrives before a clone's threads are released interrupts a timed wait. */
#include <poll.h>
#include <sys/time.h>

#include "state.h"

static atomic_int waiter_tid;
static pthread_t waiter;
static sigset_t alarm_set;

static void handle_signal(int signal_number) { (void)signal_number; }

static void* wait_for_signal(void* argument) {
  pthread_sigmask(SIG_UNBLOCK, &alarm_set, NULL);
  waiter_tid = gettid();
  EXPECT(poll(NULL, 0, -1) == -1 && errno == EINTR);
  return argument;
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(pthread_timedjoin_np(waiter, NULL, &(struct timespec){.tv_sec = time(NULL) + 30}) == 0);
}

int main(void) {
  sigaddset(&alarm_set, SIGALRM);
  EXPECT(signal(SIGALRM, handle_signal) != SIG_ERR &&
         sigprocmask(SIG_BLOCK, &alarm_set, NULL) == 0);
  for (long delay_us = 4000; delay_us < 100000; delay_us += delay_us / 3) {
    waiter_tid = 0;
    waiter = start_thread(wait_for_signal, NULL);
    wait_until_thread_sleeps(&waiter_tid);
    EXPECT(setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, delay_us}}, NULL) == 0);
    fork_and_verify(verify);
  }
}
