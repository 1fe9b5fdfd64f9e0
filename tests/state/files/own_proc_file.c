/* A file of /proc/self describes the clone, also in a fork of the calling thread and a nested one.
 */
#include "state.h"

static int fd;

static void verify(bool is_clone) {
  (void)is_clone;
  char text[32] = "";
  EXPECT(pread(fd, text, sizeof text - 1, 0) > 0 && strtol(text, NULL, 10) == getpid());
}

int main(void) {
  fd = open("/proc/self/stat", O_RDONLY);
  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) fork_and_verify(verify);
  if (member_id == 0) expect_clones_succeed(cluster);
}
