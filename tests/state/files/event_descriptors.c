/* eventfd, timerfd, signalfd and epoll sets keep their state. */
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

#include "state.h"

static int epoll_fd, counter_fd, semaphore_fd, empty_fd, expired_fd, armed_fd, signal_fd;

static void expect_ready(int fd) {
  struct epoll_event events[2];
  EXPECT(epoll_wait(epoll_fd, events, 2, -1) == 1 && events[0].data.u64 == (uint64_t)fd << 40);
}

static void verify(bool is_clone) {
  (void)is_clone;
  uint64_t value = 0;
  expect_ready(counter_fd);
  EXPECT(eventfd_read(counter_fd, &value) == 0 && value == (uint64_t)1 << 40);
  EXPECT(eventfd_read(semaphore_fd, &value) == 0 && value == 1);
  EXPECT(eventfd_write(empty_fd, 3) == 0);
  for (int index = 0; index < 4; ++index)
    EXPECT(eventfd_read(empty_fd, &value) == (index < 3 ? 0 : -1));
  EXPECT(read(expired_fd, &value, sizeof value) == sizeof value && value == 1);
  struct itimerspec setting;
  EXPECT(timerfd_gettime(armed_fd, &setting) == 0 && setting.it_value.tv_sec > 3000);
  EXPECT(raise(SIGUSR1) == 0);
  expect_ready(signal_fd);
  struct signalfd_siginfo information;
  EXPECT(read(signal_fd, &information, sizeof information) > 0 && information.ssi_signo == SIGUSR1);
}

static void watch_descriptor(int fd) {
  struct epoll_event event = {.events = EPOLLIN, .data.u64 = (uint64_t)fd << 40};
  EXPECT(epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &event) == 0);
}

static int start_timer(struct timespec delay) {
  const int fd = timerfd_create(CLOCK_MONOTONIC, 0);
  EXPECT(timerfd_settime(fd, 0, &(struct itimerspec){.it_value = delay}, NULL) == 0);
  return fd;
}

int main(void) {
  epoll_fd = epoll_create1(0);
  counter_fd = eventfd(0, 0);
  EXPECT(eventfd_write(counter_fd, (uint64_t)1 << 40) == 0);
  semaphore_fd = eventfd(5, EFD_SEMAPHORE);
  empty_fd = eventfd(0, EFD_SEMAPHORE | EFD_NONBLOCK);
  expired_fd = start_timer((struct timespec){.tv_nsec = 1});
  EXPECT(poll(&(struct pollfd){.fd = expired_fd, .events = POLLIN}, 1, -1) == 1);
  armed_fd = start_timer((struct timespec){.tv_sec = 3600});
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  signal_fd = signalfd(-1, &signals, 0);
  watch_descriptor(counter_fd);
  watch_descriptor(armed_fd);
  watch_descriptor(signal_fd);
  fork_and_verify(verify);
}
