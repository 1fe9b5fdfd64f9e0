/* Another process's MADV_COLLAPSE restores no block that a clone, its child or its nested clone has
 * discarded, even after MADV_HUGEPAGE. */
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "state.h"

enum { kAdviceCollapse = 25, kBlockSize = 2 * kMebibyte, kSize = 16 * kBlockSize };
static const struct sockaddr_un kAddress = {AF_UNIX, "socket"};
static char* next_block;

/* The connection tells the parent this process's ID in the parent's PID namespace. */
static void verify_discard(bool advises_huge_pages) {
  char* block = next_block;
  next_block += kBlockSize;
  EXPECT(memchr(block, 0, kBlockSize) == NULL && madvise(block, kBlockSize, MADV_DONTNEED) == 0);
  if (advises_huge_pages) {
    const long pidfd = syscall(SYS_pidfd_open, getpid(), 0);
    /* The kernel may refuse either call. */
    syscall(SYS_madvise, block, kBlockSize, MADV_HUGEPAGE);
    syscall(SYS_process_madvise, pidfd, &(struct iovec){block, kBlockSize}, 1, MADV_HUGEPAGE, 0);
    EXPECT(close((int)pidfd) == 0);
  }
  const int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  char byte = 0;
  EXPECT(connect(fd, (const struct sockaddr*)&kAddress, sizeof kAddress) == 0);
  EXPECT(write(fd, (const void*)&block, sizeof block) == sizeof block && read(fd, &byte, 1) == 0);
  EXPECT(is_zero(block, kBlockSize) && close(fd) == 0);
}

static void verify_discards(void) {
  static char maps[kMebibyte];
  read_text_file("/proc/self/maps", maps, sizeof maps);
  EXPECT(strstr(maps, "/flockfork-image") != NULL);
  verify_discard(false);
  verify_discard(true);
}

static void* serve_collapse_requests(void* listener_fd) {
  for (int fd = 0; (fd = accept(*(const int*)listener_fd, NULL, NULL)) >= 0; close(fd)) {
    struct ucred peer;
    struct iovec block = {NULL, kBlockSize};
    EXPECT(getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0);
    EXPECT(read(fd, (void*)&block.iov_base, sizeof block.iov_base) == sizeof block.iov_base);
    const long pidfd = syscall(SYS_pidfd_open, peer.pid, 0);
    EXPECT(pidfd >= 0);
    EXPECT(syscall(SYS_process_madvise, pidfd, &block, 1, kAdviceCollapse, 0) < 0);
    EXPECT(errno == EINVAL);
  }
  return NULL;
}

int main(void) {
  char* memory = memset(map_memory(kSize, MAP_PRIVATE, -1), 1, kSize);
  next_block = memory + (kBlockSize - (uintptr_t)memory % kBlockSize);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    EXPECT(ff_wait_barrier(cluster, -1) == 0);
    EXPECT(run_in_child(verify_discards) == 0);
    verify_discards();
    if (fork_clones(1, &cluster) > 0) {
      verify_discards();
    } else {
      expect_clones_succeed(cluster);
    }
    return 0;
  }
  static int listener_fd;
  listener_fd = socket(AF_UNIX, SOCK_STREAM, 0);
  EXPECT(bind(listener_fd, (const struct sockaddr*)&kAddress, sizeof kAddress) == 0);
  EXPECT(listen(listener_fd, 1) == 0);
  start_thread(serve_collapse_requests, &listener_fd);
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  expect_clones_succeed(cluster);
}
