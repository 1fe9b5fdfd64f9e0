/* MADV_DONTNEED on a private file mapping never brings back the parent's write in place of the
 * file's bytes. Prints the clone's failure reason. */
#include "state.h"

int main(void) {
  enum { kSize = 2 * kPageSize };
  write_pattern_file("input", kSize, 1);
  char* memory = map_memory(kSize, MAP_PRIVATE, open("input", O_RDONLY));
  memory[kPageSize] = 0;
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    EXPECT(madvise(memory, kSize, MADV_DONTNEED) == 0 && has_pattern(memory, kPageSize, 1));
    EXPECT(mkdir("read_unwritten_page", 0755) == 0);
    return has_pattern(memory, kSize, 1) ? 0 : 1;
  }
  print_failure_reason(cluster);
  EXPECT(access("read_unwritten_page", F_OK) == 0);
}
