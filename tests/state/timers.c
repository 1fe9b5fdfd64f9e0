/* Interval timers and POSIX timers keep their IDs, settings and notifications. */
#include <semaphore.h>
#include <sys/time.h>
#include <time.h>

#include "state.h"

static timer_t long_timer, periodic_timer, thread_timer;
static sem_t has_expired;
static sigset_t timer_signals;

static void post_expiration(union sigval value) { sem_post(value.sival_ptr); }

static void expect_signal(int signal_number, int value) {
  sigset_t signals;
  siginfo_t information;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  /* The first may have been pending at the fork. */
  for (int index = 0; index < 3; ++index) {
    EXPECT(sigwaitinfo(&signals, &information) == signal_number);
    EXPECT(information.si_value.sival_int == value);
  }
}

static void verify(bool is_clone) {
  (void)is_clone;
  struct itimerspec setting;
  EXPECT(timer_gettime(long_timer, &setting) == 0);
  EXPECT(setting.it_value.tv_sec > 3000 && setting.it_value.tv_sec < 3600);
  EXPECT(setting.it_interval.tv_sec == 7);
  struct itimerval cpu_setting;
  EXPECT(getitimer(ITIMER_PROF, &cpu_setting) == 0 && cpu_setting.it_value.tv_sec > 3000);
  expect_signal(SIGALRM, 0);
  expect_signal(SIGUSR1, 42);
  EXPECT(timer_settime(thread_timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) == 0);
  EXPECT(sem_wait(&has_expired) == 0);
}

int main(void) {
  sigemptyset(&timer_signals);
  sigaddset(&timer_signals, SIGALRM);
  sigaddset(&timer_signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &timer_signals, NULL);
  sem_init(&has_expired, 0, 0);

  EXPECT(timer_create(CLOCK_REALTIME, NULL, &long_timer) == 0 && timer_delete(long_timer) == 0);
  EXPECT(timer_create(CLOCK_PROCESS_CPUTIME_ID, NULL, &long_timer) == 0);
  EXPECT(timer_settime(long_timer, 0, &(struct itimerspec){{7, 0}, {3599, 0}}, NULL) == 0);
  struct sigevent event = {
      .sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1, .sigev_value = {42}};
  EXPECT(timer_create(CLOCK_MONOTONIC, &event, &periodic_timer) == 0);
  EXPECT(timer_settime(periodic_timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1}}, NULL) == 0);
  event = (struct sigevent){.sigev_notify = SIGEV_THREAD,
                            .sigev_notify_function = post_expiration,
                            .sigev_value.sival_ptr = &has_expired};
  EXPECT(timer_create(CLOCK_MONOTONIC, &event, &thread_timer) == 0);
  EXPECT(setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1}}, NULL) == 0);
  EXPECT(setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_sec = 3600}, NULL) == 0);
  fork_and_verify(verify);
}
