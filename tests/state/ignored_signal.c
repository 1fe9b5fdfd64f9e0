/* An ignored signal interrupts neither sigtimedwait nor epoll_wait, even one that was blocked at
 * the fork. A handled one does, and an event ends the wait. */
#include <sys/epoll.h>
#include <sys/eventfd.h>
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
  EXPECT(sigtimedwait(&mask, NULL, &(struct timespec){.tv_nsec = 100000000}) == -1 &&
         errno == EAGAIN);
  signal(SIGALRM, handle_signal);
  ualarm(10000, 10000);
  EXPECT(epoll_wait(fd, &event, 1, -1) == -1 && errno == EINTR);
  signal(SIGALRM, SIG_IGN);
  const int timer_fd = timerfd_create(CLOCK_MONOTONIC, 0);
  EXPECT(timerfd_settime(timer_fd, 0, &(struct itimerspec){.it_value.tv_nsec = 50000000}, NULL) ==
         0);
  EXPECT(epoll_ctl(fd, EPOLL_CTL_ADD, timer_fd, &event) == 0 && epoll_wait(fd, &event, 1, -1) == 1);
}

static int event_fd;

static void send_ignored_signals(bool is_clone) {
  for (int index = 0; index < 10; ++index) {
    usleep(10000);
    EXPECT(kill(getpid(), SIGCHLD) == 0);
  }
  if (!is_clone) return;
  EXPECT(eventfd_write(event_fd, 1) == 0);
  pause(); /* The main thread determines the exit status. */
}

static void* fork_during_wait(void* argument) {
  usleep(100000);
  fork_and_verify(send_ignored_signals);
  EXPECT(eventfd_write(event_fd, 1) == 0);
  return argument;
}

int main(void) {
  fork_and_verify(verify);
  ualarm(0, 0);
  const int fd = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN};
  event_fd = eventfd(0, 0);
  EXPECT(epoll_ctl(fd, EPOLL_CTL_ADD, event_fd, &event) == 0);
  start_thread(fork_during_wait, NULL);
  EXPECT(epoll_wait(fd, &event, 1, -1) == 1);
}
