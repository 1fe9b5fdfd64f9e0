/* A disarmed EPOLLONESHOT target reports no later hang-up until it is armed again. */
#include <sys/epoll.h>
#include <sys/socket.h>

#include "state.h"

enum { kChannelCount = 2 };
static int epoll_fd, channels[kChannelCount][2];

static void expect_report(int operation, int fd) {
  struct epoll_event event = {.events = EPOLLIN | EPOLLONESHOT};
  EXPECT(epoll_ctl(epoll_fd, operation, fd, &event) == 0 &&
         epoll_wait(epoll_fd, &event, 1, 0) == 1);
}

static void verify(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < kChannelCount; ++index) {
    struct epoll_event event;
    EXPECT(close(channels[index][1]) == 0 && epoll_wait(epoll_fd, &event, 1, 0) == 0);
    EXPECT(read(channels[index][0], &event, 1) == 0);
    expect_report(EPOLL_CTL_MOD, channels[index][0]);
  }
}

int main(void) {
  epoll_fd = epoll_create1(0);
  EXPECT(pipe(channels[0]) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, channels[1]) == 0);
  for (int index = 0; index < kChannelCount; ++index) {
    char byte = 0;
    EXPECT(write(channels[index][1], &byte, 1) == 1);
    expect_report(EPOLL_CTL_ADD, channels[index][0]);
    EXPECT(read(channels[index][0], &byte, 1) == 1);
  }
  fork_and_verify(verify);
}
