/* A large file that changes after the fork fails the clone, which never reads the new bytes or a
 * false end of file. With "mapped", the file is mapped; with "served", it is open and unlinked. */
#include "state.h"

/* Above the size that the capture copies, and that the standby holds. */
enum { kSize = 300 * kMebibyte, kOffset = kSize - kPageSize };

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  const bool is_mapped = strcmp(arguments[1], "mapped") == 0;
  int write_fd = open("data", O_WRONLY | O_CREAT, 0644);
  EXPECT(pwrite(write_fd, "o", 1, kOffset) == 1 && close(write_fd) == 0);
  const int fd = open("data", O_RDONLY);
  const char* memory = is_mapped ? map_memory(kOffset + 1, MAP_PRIVATE, fd) : NULL;
  EXPECT(link("data", "link") == 0 && unlink("data") == 0);
  wait_until_file_settles("link");

  ff_cluster* cluster = NULL;
  const bool is_clone = fork_clones(1, &cluster) > 0;
  if (!is_clone) {
    write_fd = open("link", O_WRONLY);
    EXPECT(pwrite(write_fd, "n", 1, kOffset) == 1);
  }
  const int barrier_result = ff_wait_barrier(cluster, -1);
  if (is_clone) {
    char byte = is_mapped ? memory[kOffset] : 0;
    if (!is_mapped) (void)!pread(fd, &byte, 1, kOffset);
    EXPECT(ff_commit_result(cluster, &byte, 1) == 0);
    return 0;
  }
  EXPECT(barrier_result == 0 || barrier_result == -EHOSTDOWN);
  char byte = 0;
  /* The standby may have copied the mapped page before it changed. */
  EXPECT(ff_join_clones(cluster, -1) == 0 ||
         (is_mapped && ff_read_result(cluster, 1, 0, &byte, 1) == 1 && byte == 'o'));
}
