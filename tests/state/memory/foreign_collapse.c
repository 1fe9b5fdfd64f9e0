/* The parent collapses a block that its clone has discarded. The old bytes never enter a result. */
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "state.h"

enum { kAdviceCollapse = 25, kBlockSize = 2 * kMebibyte, kSize = 12 * kBlockSize };
static const struct sockaddr_un kAddress = {AF_UNIX, "socket"};

int main(void) {
  char* memory = memset(map_memory(kSize, MAP_PRIVATE, -1), 1, kSize);
  char* block = memory + (kBlockSize - (uintptr_t)memory % kBlockSize);
  volatile char* holes[2];
  for (int index = 0; index < 2; ++index) {
    char* mapping = map_memory((size_t)2 * kBlockSize, MAP_PRIVATE, -1);
    madvise(mapping, (size_t)2 * kBlockSize, MADV_NOHUGEPAGE);
    holes[index] = memset(mapping + kBlockSize, 1, 1);
  }
  ff_cluster* cluster = NULL;
  const bool is_clone = fork_clones(1, &cluster) > 0;
  /* The connection tells the parent the clone's ID in the parent's PID namespace. */
  const int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  EXPECT(is_clone ||
         (bind(fd, (const struct sockaddr*)&kAddress, sizeof kAddress) == 0 && listen(fd, 1) == 0));
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  char byte = 0;
  if (is_clone) {
    EXPECT(memchr(block, 0, kBlockSize) == NULL && madvise(block, kBlockSize, MADV_DONTNEED) == 0);
    /* The pager has seen the effect of the discard once it has answered two faults. */
    for (int index = 0; index < 2; ++index) EXPECT(holes[index][kPageSize] == 0);
    EXPECT(connect(fd, (const struct sockaddr*)&kAddress, sizeof kAddress) == 0 &&
           read(fd, &byte, 1) == 0);
    return ff_commit_result(cluster, block, 1);
  }
  const int connection_fd = accept(fd, NULL, NULL);
  struct ucred peer;
  EXPECT(getsockopt(connection_fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0);
  const long pidfd = syscall(SYS_pidfd_open, peer.pid, 0);
  EXPECT(pidfd >= 0);
  const bool is_collapsed = syscall(SYS_process_madvise, pidfd, &(struct iovec){block, kBlockSize},
                                    1, kAdviceCollapse, 0) > 0;
  EXPECT(close(connection_fd) == 0);
  EXPECT(ff_join_clones(cluster, -1) == 1 || is_collapsed);
  EXPECT(ff_read_result(cluster, 1, 0, &byte, 1) < 0 || byte == 0);
}
