/* ff_discard_memory zeroes exactly its range of shared memory that a clone fetches on demand. */
#include "state.h"

enum { kSize = 32 * kMebibyte };

int main(void) {
  char* memory = map_memory(kSize, MAP_SHARED, -1);
  fill_pattern(memory, kSize, 1);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  EXPECT(memory[kSize / 2] != 0 && ff_discard_memory(memory + kPageSize, kSize - kPageSize) == 0);
  EXPECT(has_pattern(memory, kPageSize, 1) && is_zero(memory + kPageSize, kSize - kPageSize));
}
