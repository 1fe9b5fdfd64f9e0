/* A clone that asks for huge pages over partly fetched memory gets no zeros for the other pages. */
#include "state.h"

enum { kAdviceCollapse = 25 }; /* MADV_COLLAPSE, which glibc 2.36 does not define. */
enum { kHugePageSize = 2 * kMebibyte, kSize = 18 * kMebibyte };
enum { kPrivate, kShared, kMovedShared, kMappingCount };

static char* get_address(size_t index) {
  return (char*)0x200000000000 + index * 2 * kSize; /* NOLINT(performance-no-int-to-ptr) */
}

static void verify(void) {
  EXPECT(mremap(get_address(kMappingCount) + kPageSize, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED,
                get_address(kMovedShared)) != MAP_FAILED);
  for (int index = 0; index < kMappingCount; ++index) {
    char* memory = get_address(index);
    EXPECT(has_pattern(memory, kPageSize, index));
    /* The kernel may refuse either advice. */
    madvise(memory, kSize, MADV_HUGEPAGE);
    madvise(memory, kHugePageSize, kAdviceCollapse);
    EXPECT(has_pattern(memory, kHugePageSize, index));
  }
}

int main(void) {
  for (int index = 0; index < kMappingCount; ++index) {
    char* memory =
        index == kMovedShared ? get_address(kMappingCount) + kPageSize : get_address(index);
    const int flags = (index == kPrivate ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS;
    EXPECT(mmap(memory, kSize, PROT_READ | PROT_WRITE, flags | MAP_FIXED_NOREPLACE, -1, 0) ==
           memory);
    fill_pattern(memory, kSize, index);
  }
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    verify();
    return 0;
  }
  expect_clones_succeed(cluster);
}
