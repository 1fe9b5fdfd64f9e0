/* Shared memory is of one instant although a fork(2) child of the parent writes to it. */
#include <sys/prctl.h>

#include "state.h"

enum { kSize = 8 * kMebibyte, kLastIndex = kSize / sizeof(long) - 1, kForkCount = 3 };

int main(void) {
  volatile long* words = map_memory(kSize, MAP_SHARED, -1);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (long value = 1;; ++value) {
      words[0] = value;
      words[kLastIndex] = value;
      usleep(10);
    }
  }
  while (words[0] == 0) sched_yield();
  for (int index = 0; index < kForkCount; ++index) {
    ff_cluster* cluster = NULL;
    const int member_id = ff_fork(
        &(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000}, &cluster);
    if (member_id > 0)
      return words[0] == words[kLastIndex] || words[0] == words[kLastIndex] + 1 ? 0 : 1;
    if (member_id == 0) expect_clones_succeed(cluster);
    EXPECT(member_id == 0 ||
           (member_id == -ENOTSUP && strstr(ff_get_last_error(), "keeps writing") != NULL));
  }
}
