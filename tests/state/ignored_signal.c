/* An ignored signal does not interrupt epoll_wait. A handled one does, and an event ends it. */
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "state.h"

static void handle_signal(int number) { (void)number; }

static void verify(bool is_clone) {
  (void)is_clone;
  const int fd = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN};
  sigset_t mask;
  sigemptyset(&mask);
  signal(SIGALRM, SIG_IGN);
  ualarm(10000, 10000);
  EXPECT(epoll_wait(fd, &event, 1, 100) == 0 && epoll_pwait(fd, &event, 1, 100, &mask) == 0);
  signal(SIGALRM, handle_signal);
  ualarm(10000, 10000);
  EXPECT(epoll_wait(fd, &event, 1, -1) == -1 && errno == EINTR);
  signal(SIGALRM, SIG_IGN);
  const int timer_fd = timerfd_create(CLOCK_MONOTONIC, 0);
  EXPECT(timerfd_settime(timer_fd, 0, &(struct itimerspec){.it_value.tv_nsec = 50000000}, NULL) ==
         0);
  EXPECT(epoll_ctl(fd, EPOLL_CTL_ADD, timer_fd, &event) == 0 && epoll_wait(fd, &event, 1, -1) == 1);
}

int main(void) { fork_and_verify(verify); }
