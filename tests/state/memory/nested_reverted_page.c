/* In a nested clone, MADV_DONTNEED on a private file mapping never brings back an ancestor's write.
 * The argument names the writer: "parent" or "clone". */
#include "state.h"

int main(int argument_count, char** arguments) {
  enum { kSize = 2 * kPageSize };
  EXPECT(argument_count == 2);
  const bool is_parent_writer = strcmp(arguments[1], "parent") == 0;
  write_pattern_file("input", kSize, 1);
  char* memory = map_memory(kSize, MAP_PRIVATE, open("input", O_RDONLY));
  if (is_parent_writer) memory[kPageSize] = 0;
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  EXPECT(has_pattern(memory, kPageSize, 1));
  if (!is_parent_writer) memory[kPageSize] = 0;
  if (fork_clones(1, &cluster) > 0) {
    EXPECT(madvise(memory, kSize, MADV_DONTNEED) == 0 && has_pattern(memory, kPageSize, 1));
    EXPECT(mkdir("read_unwritten_page", 0755) == 0);
    return has_pattern(memory, kSize, 1) ? 0 : 1;
  }
  ff_member clone;
  const int succeeded_count = ff_join_clones(cluster, -1);
  EXPECT(ff_get_member(cluster, 1, &clone) == 0 && access("read_unwritten_page", F_OK) == 0);
  EXPECT(succeeded_count == 1 || strstr(clone.failure_reason, "discarded a file page") != NULL);
}
