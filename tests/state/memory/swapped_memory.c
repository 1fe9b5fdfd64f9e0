/* Pages that are swapped out in the parent, or in a clone that forks, are not zero pages. Prints
 * how many of the parent's were swapped. */
#include <stdint.h>

#include "state.h"

enum { kPrivate, kOmittedFromFork, kShared, kMappingCount };
enum { kSize = 20 * kMebibyte };
static char* mappings[kMappingCount];

static size_t count_swapped_pages(const char* memory) {
  static uint64_t entries[kSize / kPageSize];
  const int fd = open("/proc/self/pagemap", O_RDONLY);
  const off_t offset = (off_t)((uintptr_t)memory / kPageSize * sizeof entries[0]);
  EXPECT(pread(fd, entries, sizeof entries, offset) == sizeof entries && close(fd) == 0);
  size_t page_count = 0;
  for (size_t index = 0; index < kSize / kPageSize; ++index) page_count += entries[index] >> 62 & 1;
  return page_count;
}

static void overwrite_memory(void) {
  for (int index = 0; index < kMappingCount; ++index) fill_pattern(mappings[index], kSize, 9);
}

static void swap_out_memory(size_t size) {
  for (int index = 0; index < kMappingCount; ++index) {
    EXPECT(madvise(mappings[index], size, MADV_PAGEOUT) == 0);
  }
}

static void verify_prefixes(size_t size) {
  for (int index = 0; index < kMappingCount; ++index) {
    EXPECT(has_pattern(mappings[index], size, index));
  }
}

static void verify(void) { verify_prefixes(kSize); }

static void verify_fork_from_clone(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
    return;
  }
  for (int index = 0; index < kMappingCount; ++index) {
    fill_pattern(mappings[index], kMebibyte, index);
  }
  swap_out_memory(kMebibyte);
  EXPECT(count_swapped_pages(mappings[kPrivate]) > 0);
  if (fork_clones(1, &cluster) == 0) expect_clones_succeed(cluster);
  verify_prefixes(kMebibyte);
  exit(0);
}

int main(void) {
  for (int index = 0; index < kMappingCount; ++index) {
    mappings[index] = map_memory(kSize, index == kShared ? MAP_SHARED : MAP_PRIVATE, -1);
    fill_pattern(mappings[index], kSize, index);
  }
  EXPECT(madvise(mappings[kOmittedFromFork], kSize, MADV_DONTFORK) == 0);
  swap_out_memory(kSize);
  const size_t private_count = count_swapped_pages(mappings[kPrivate]);
  const size_t omitted_count = count_swapped_pages(mappings[kOmittedFromFork]);
  fork_change_and_verify(overwrite_memory, verify);
  verify_fork_from_clone();
  printf("swapped pages: %zu %zu\n", private_count, omitted_count);
}
