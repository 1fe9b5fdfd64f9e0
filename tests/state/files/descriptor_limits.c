/* 4,096 descriptors, among them a full socket pair and a disarmed epoll target, and more shared
 * memory objects than that. */
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "state.h"

enum { kMaxFdCount = 4096, kObjectCount = 4200 };
static int socket_fds[2], epoll_fd;
static char buffer[4 * kMebibyte];
static char* objects[kObjectCount];
static ssize_t unread_bytes;
static struct epoll_event event = {.events = EPOLLIN | EPOLLONESHOT};

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(read(socket_fds[0], buffer, sizeof buffer) == unread_bytes);
  EXPECT(epoll_wait(epoll_fd, &event, 1, 0) == 0);
  EXPECT(*objects[0] == 1 && *objects[kObjectCount - 1] == 1);
}

int main(void) {
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, socket_fds) == 0);
  for (ssize_t size = 0; size >= 0; size = write(socket_fds[1], buffer, 65536)) {
    unread_bytes += size;
  }
  int pipe_fds[2];
  epoll_fd = epoll_create1(0);
  EXPECT(pipe(pipe_fds) == 0 && close(pipe_fds[1]) == 0);
  EXPECT(epoll_ctl(epoll_fd, EPOLL_CTL_ADD, pipe_fds[0], &event) == 0);
  EXPECT(epoll_wait(epoll_fd, &event, 1, 0) == 1);
  for (int index = 0; index < kObjectCount; ++index) {
    objects[index] = memset(map_memory(kPageSize, MAP_SHARED, -1), 1, 1);
  }
  EXPECT(ftruncate(memfd_create("object", 0), kPageSize) == 0);
  EXPECT(setrlimit(RLIMIT_NOFILE, &(struct rlimit){8192, 8192}) == 0);
  for (int fd = 0; fd < kMaxFdCount - 1; fd = dup(epoll_fd)) EXPECT(fd >= 0);
  fork_and_verify(verify);
}
