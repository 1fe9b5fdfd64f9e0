#!/bin/bash
# Defect: a clone reads discarded bytes after another process's MADV_COLLAPSE, and its next write to the block hides that from the daemon.
# Expected: it commits a zero, or fails. The control does not collapse.
# Symptom: byte of the discarded block: expected 0, actual 1
# Race: the daemon's periodic search can find the block before the write.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include "state.h"
enum { kAdviceCollapse = 25, kBlockSize = 2 * kMebibyte, kSize = 12 * kBlockSize };
static const struct sockaddr_un kAddress = {AF_UNIX, "socket"};
int main(void) {
  char* memory = memset(map_memory(kSize, MAP_PRIVATE, -1), 1, kSize);
  char* block = memory + (kBlockSize - (uintptr_t)memory % kBlockSize);
  char byte = 0;
  ff_cluster* cluster;
  const bool is_clone = fork_clones(1, &cluster) > 0;
  int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  EXPECT(is_clone || (bind(fd, &kAddress, sizeof kAddress) == 0 && listen(fd, 1) == 0));
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  if (is_clone) {
    EXPECT(!memchr(block, 0, kBlockSize) && madvise(block, kBlockSize, MADV_DONTNEED) == 0);
    EXPECT(connect(fd, &kAddress, sizeof kAddress) == 0 && read(fd, &byte, 1) == 0);
    block[1] = block[0];
    return ff_commit_result(cluster, block + 1, 1);
  }
  struct ucred peer;
  fd = accept(fd, NULL, NULL);
  EXPECT(getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) == 0);
  const long pidfd = syscall(SYS_pidfd_open, peer.pid, 0);
  if (!getenv("CONTROL")) syscall(SYS_process_madvise, pidfd, &(struct iovec){block, kBlockSize}, 1, kAdviceCollapse, 0);
  EXPECT(close(fd) == 0 && ff_join_clones(cluster, -1) >= 0);
  ff_read_result(cluster, 1, 0, &byte, 1);
  printf("%d\n", byte);
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "byte of the discarded block" 0 "$actual"
exit "$exit_status"
