/* MADV_DONTNEED on a file mapping restores the file's bytes at every depth of nested forks, and in
 * a clone that has forked too. Anonymous memory reads zeros. */
#include "state.h"

enum { kForkDepth = 3, kSize = 4 * kMebibyte };
enum { kUnfetched, kFetched, kInaccessible, kShared, kMappingCount };
static char* file_mappings[kMappingCount];
static char* anonymous_memory;

/* The address is aligned, so that the first page can be part of a huge page. */
static void map_file(int index, int fd) {
  /* NOLINTNEXTLINE(performance-no-int-to-ptr) */
  char* address = (char*)0x200000000000 + (size_t)index * 2 * kSize;
  file_mappings[index] =
      mmap(address, kSize, index == kInaccessible ? PROT_NONE : PROT_READ,
           (index == kShared ? MAP_SHARED : MAP_PRIVATE) | MAP_FIXED_NOREPLACE, fd, 0);
  EXPECT(file_mappings[index] == address);
}

static void verify_discards(void) {
  enum { kDiscardSize = 16 * kPageSize };
  EXPECT(mprotect(file_mappings[kInaccessible], kSize, PROT_READ) == 0);
  for (int index = 0; index < kMappingCount; ++index) {
    EXPECT(madvise(file_mappings[index], kDiscardSize, MADV_DONTNEED) == 0);
    EXPECT(has_pattern(file_mappings[index], kDiscardSize, 1));
  }
  EXPECT(madvise(anonymous_memory, kDiscardSize, MADV_DONTNEED) == 0);
  EXPECT(is_zero(anonymous_memory, kDiscardSize));
}

int main(void) {
  write_pattern_file("input", kSize, 1);
  const int fd = open("input", O_RDONLY);
  for (int index = 0; index < kMappingCount; ++index) map_file(index, fd);
  EXPECT(close(fd) == 0);
  anonymous_memory = map_memory(kMebibyte, MAP_PRIVATE, -1);
  fill_pattern(anonymous_memory, kMebibyte, 2);

  for (int depth = 0; depth < kForkDepth; ++depth) {
    ff_cluster* cluster = NULL;
    if (fork_clones(1, &cluster) == 0) {
      expect_clones_succeed(cluster);
      break;
    }
    EXPECT(has_pattern(file_mappings[kFetched], kSize, 1));
  }
  verify_discards();
}
