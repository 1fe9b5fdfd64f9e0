/* Files that the clone's host lacks, or has in another version, are served from the parent's. */
#include "state.h"

enum { kLargeSize = 20 * kMebibyte + 123, kSmallSize = 5000, kOffset = 4097 };
static int large_fd, small_fd, empty_fd;

static void verify(bool is_clone) {
  (void)is_clone;
  struct stat status;
  EXPECT(fstat(large_fd, &status) == 0 && S_ISREG(status.st_mode) && status.st_size == kLargeSize);
  char* buffer = map_memory(kLargeSize, MAP_PRIVATE, -1);
  EXPECT(read(large_fd, buffer + kOffset, kLargeSize - kOffset) == kLargeSize - kOffset);
  EXPECT(read(large_fd, buffer, 1) == 0 && read(empty_fd, buffer, 1) == 0);
  EXPECT(pread(large_fd, buffer, kOffset, 0) == kOffset && has_pattern(buffer, kLargeSize, 1));
  EXPECT(has_pattern(map_memory(kSmallSize, MAP_PRIVATE, small_fd), kSmallSize, 2));
}

int main(void) {
  write_pattern_file("large", kLargeSize, 1);
  write_pattern_file("small", kSmallSize, 2);
  large_fd = open("large", O_RDONLY);
  small_fd = open("small", O_RDONLY);
  empty_fd = open("empty", O_RDONLY | O_CREAT, 0644);
  EXPECT(lseek(large_fd, kOffset, SEEK_SET) == kOffset);
  EXPECT(unlink("large") == 0 && unlink("empty") == 0 && unlink("small") == 0);
  /* The kernel reports this path for the unlinked file. */
  write_pattern_file("small (deleted)", kSmallSize, 3);
  wait_until_file_settles("small (deleted)");
  fork_and_verify(verify);
}
