/* The parent appends to files that were open at the fork. Clones read the bytes and the size of
 * the fork instant: at the latest after one restart. */
#include "state.h"

enum { kFileCount = 2 };
static const char* const kPaths[kFileCount] = {"log", "input"};
/* The second is above the size that the capture copies. */
static const size_t kSizes[kFileCount] = {100, (size_t)17 * kMebibyte + 100};

static void verify_file(int fd, size_t size) {
  char* buffer = map_memory(size + 1, MAP_PRIVATE, -1);
  EXPECT(read(fd, buffer, size + 1) == (ssize_t)size && has_pattern(buffer, size, 1));
}

int main(void) {
  int fds[kFileCount];
  for (int index = 0; index < kFileCount; ++index) {
    write_pattern_file(kPaths[index], kSizes[index], 1);
    wait_until_file_settles(kPaths[index]);
    fds[index] = open(kPaths[index], O_RDONLY);
  }
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 2, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_NO_STANDBY, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) {
    while (access("appended", F_OK) != 0) usleep(1000);
    EXPECT(ff_send_message(cluster, 0, "", 1) == 0); /* Fails an attempt with reopened files. */
    for (int index = 0; index < kFileCount; ++index) verify_file(fds[index], kSizes[index]);
    exit(0);
  }
  for (int index = 0; index < kFileCount; ++index) {
    const int fd = open(kPaths[index], O_WRONLY | O_APPEND);
    EXPECT(write(fd, "later", 5) == 5 && close(fd) == 0 && close(fds[index]) == 0);
  }
  EXPECT(mkdir("appended", 0755) == 0);
  expect_clones_succeed(cluster);
}
