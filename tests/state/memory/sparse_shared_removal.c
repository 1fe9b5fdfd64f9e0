/* In a clone, MADV_REMOVE does not allocate a large, sparse shared memory object. */
#include "state.h"

enum { kObjectSize = 256 * kMebibyte, kPartSize = 8 * kMebibyte };
static char* memory;

static size_t count_resident_bytes(void) {
  static unsigned char flags[kObjectSize / kPageSize];
  EXPECT(mincore(memory, kObjectSize, flags) == 0);
  size_t resident_bytes = 0;
  for (size_t index = 0; index < sizeof flags; ++index) {
    if ((flags[index] & 1) != 0) resident_bytes += kPageSize;
  }
  return resident_bytes;
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(madvise(memory, kObjectSize, MADV_REMOVE) == 0 || errno == EPERM);
  for (size_t offset = 0; offset < kObjectSize; offset += kPartSize) {
    EXPECT(madvise(memory + offset, kPartSize, MADV_REMOVE) == 0 || errno == EPERM);
  }
  EXPECT(is_zero(memory, kMebibyte) && count_resident_bytes() < kObjectSize / 2);
}

int main(void) {
  memory = map_memory(kObjectSize, MAP_SHARED, -1);
  fill_pattern(memory, kMebibyte, 1);
  fork_and_verify(verify);
}
