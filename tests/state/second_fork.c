/* Two forks of one parent run at once, and each sees the memory of its own instant. */
#include "state.h"

enum { kSize = 4 * kMebibyte };

int main(void) {
  void* memory = map_memory(kSize, MAP_PRIVATE, -1);
  ff_cluster* clusters[2];
  for (unsigned index = 0; index < 2; ++index) {
    fill_pattern(memory, kSize, index);
    if (fork_clones(kCloneCount, &clusters[index]) > 0) {
      EXPECT(ff_wait_barrier(clusters[index], -1) == 0 && has_pattern(memory, kSize, index));
      return 0;
    }
  }
  memset(memory, 0, kSize);
  for (unsigned index = 0; index < 2; ++index) {
    EXPECT(ff_wait_barrier(clusters[index], -1) == 0);
    expect_clones_succeed(clusters[index]);
  }
}
