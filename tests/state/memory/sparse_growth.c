/* mremap moves and grows a mapping with untouched gibibytes, whether a clone copies its data or
 * maps it from the image. */
#include "state.h"

static const size_t kSize = (size_t)4 << 30;
static const size_t kDataSizes[2] = {kPageSize, (size_t)20 * kMebibyte};
static char* buffers[2];

static void verify(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < 2; ++index) {
    buffers[index][kSize / 4] = 1;
    const char* buffer = mremap(buffers[index], kSize, 2 * kSize, MREMAP_MAYMOVE);
    EXPECT(buffer != MAP_FAILED && has_pattern(buffer, kDataSizes[index], 1));
    EXPECT(buffer[kSize / 4] == 1 && has_pattern(buffer + kSize / 2, kPageSize, 2));
    EXPECT(is_zero(buffer + kSize - kPageSize, (size_t)2 * kPageSize));
  }
}

int main(void) {
  for (int index = 0; index < 2; ++index) {
    /* The gap keeps the two mappings from merging. */
    buffers[index] = map_memory(kSize + kPageSize, MAP_PRIVATE | MAP_NORESERVE, -1);
    EXPECT(munmap(buffers[index] + kSize, kPageSize) == 0);
    fill_pattern(buffers[index], kDataSizes[index], 1);
    fill_pattern(buffers[index] + kSize / 2, kPageSize, 2);
  }
  fork_and_verify(verify);
}
