/* A fork(2) child of the parent extends a memfd, and then records its size in the first word. The
 * size and the contents of a clone's copy are of one instant. */
#include <sys/prctl.h>

#include "state.h"

enum { kInitialSize = 8 * kMebibyte, kForkCount = 3 };

int main(void) {
  const int fd = memfd_create("log", 0);
  EXPECT(ftruncate(fd, kInitialSize) == 0);
  volatile off_t* recorded_size = map_memory(kPageSize, MAP_SHARED, fd);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (off_t size = kInitialSize; usleep(100) == 0; *recorded_size = size) {
      EXPECT(ftruncate(fd, ++size) == 0);
    }
  }
  while (*recorded_size == 0) sched_yield();
  for (int index = 0; index < kForkCount; ++index) {
    ff_cluster* cluster = NULL;
    if (fork_clones(1, &cluster) > 0) return lseek(fd, 0, SEEK_END) >= *recorded_size ? 0 : 1;
    expect_clones_succeed(cluster);
  }
}
