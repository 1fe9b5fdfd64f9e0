/* MADV_DONTNEED on a private file mapping brings back the file's bytes where the parent has
 * written: in copied memory, in memory that is mapped from the image, and after a move. */
#include "state.h"

enum { kMappingCount = 2, kWrittenSize = 5 * kMebibyte };
static const size_t kSizes[kMappingCount] = {(size_t)6 * kMebibyte, (size_t)20 * kMebibyte};
static char* mappings[kMappingCount];
static char* unforked_page;

static void verify_discards(void) {
  for (int index = 0; index < kMappingCount; ++index) {
    const size_t size = kSizes[index];
    char* memory = mappings[index];
    EXPECT(madvise(memory, (size_t)2 * kPageSize, MADV_DONTNEED) == 0);
    EXPECT(has_pattern(memory, (size_t)2 * kPageSize, 1));
    EXPECT(is_zero(memory + (size_t)2 * kPageSize, kWrittenSize - kPageSize));
    for (int repetition = 0; repetition < 2; ++repetition) {
      EXPECT(memory[size - 1] == 0 && madvise(memory, size, MADV_DONTNEED) == 0);
      memory = mremap(memory, size, size, MREMAP_MAYMOVE | MREMAP_FIXED,
                      map_memory(size, MAP_PRIVATE, -1));
      EXPECT(memory != MAP_FAILED && has_pattern(memory, size, 1));
      memory[size - 1] = 0;
    }
  }
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(run_in_child(verify_discards) == 0);
  verify_discards();
  EXPECT(unforked_page[0] == 0 && madvise(unforked_page, kPageSize, MADV_DONTNEED) == 0);
  EXPECT(has_pattern(unforked_page, kPageSize, 1));
}

int main(void) {
  write_pattern_file("input", kSizes[1], 1);
  const int fd = open("input", O_RDONLY);
  for (int index = 0; index < kMappingCount; ++index) {
    mappings[index] = map_memory(kSizes[index], MAP_PRIVATE, fd);
    memset(mappings[index] + kPageSize, 0, kWrittenSize);
    mappings[index][kSizes[index] - 1] = 0;
  }
  unforked_page = map_memory(kPageSize, MAP_PRIVATE, fd);
  unforked_page[0] = 0;
  EXPECT(madvise(unforked_page, kPageSize, MADV_DONTFORK) == 0 && close(fd) == 0);
  fork_and_verify(verify);
}
