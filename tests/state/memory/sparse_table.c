/* The untouched pages between many touched ones are no part of the image. */
#include "state.h"

enum { kEntryCount = 12000, kStride = 64 * kPageSize };
static char* table;

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(table[kStride] == 1 && is_zero(table + 1, kStride - 1));
}

int main(void) {
  const size_t size = (size_t)kEntryCount * kStride;
  table = map_memory(size, MAP_PRIVATE | MAP_NORESERVE, -1);
  madvise(table, size, MADV_NOHUGEPAGE);
  for (size_t offset = 0; offset < size; offset += kStride) table[offset] = 1;
  fork_and_verify(verify);
}
