/* Shared memory is of one instant although a fork(2) child of the parent writes to it. */
#include <sys/prctl.h>

#include "state.h"

enum { kSize = 8 * kMebibyte, kLastIndex = kSize / sizeof(long) - 1, kForkCount = 3 };

enum { kRecordCount = 8192 };

int main(void) {
  volatile char* records = map_memory((size_t)kRecordCount * kPageSize, MAP_SHARED, -1);
  int fd = creat("log", 0644);
  volatile long* words = map_memory(kSize, MAP_SHARED, -1);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (long value = 1;; ++value) {
      /* Each of the first records fills a hole, and extends the file. */
      if (value < kRecordCount) records[value * kPageSize] = 1;
      EXPECT(pwrite(fd, "x", 1, value - 1) == 1);
      words[0] = value;
      words[kLastIndex] = value;
      usleep(10);
    }
  }
  EXPECT(close(fd) == 0);
  fd = open("log", O_RDONLY);
  while (words[0] == 0) sched_yield();
  for (int index = 0; index < kForkCount; ++index) {
    ff_cluster* cluster = NULL;
    const int member_id = ff_fork(
        &(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000}, &cluster);
    EXPECT(member_id <= 0 || words[0] >= kRecordCount || records[words[0] * kPageSize] == 1);
    EXPECT(member_id <= 0 || lseek(fd, 0, SEEK_END) >= words[0]);
    if (member_id > 0)
      return words[0] == words[kLastIndex] || words[0] == words[kLastIndex] + 1 ? 0 : 1;
    if (member_id == 0) expect_clones_succeed(cluster);
    EXPECT(member_id == 0 ||
           (member_id == -ENOTSUP && strstr(ff_get_last_error(), "keeps writing") != NULL));
  }
}
