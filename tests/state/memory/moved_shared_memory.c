/* A clone moves partly fetched shared memory to an address that allows huge pages, and collapses
 * it. It reads the parent's bytes, or else its attempt fails at the move. */
#include "state.h"

enum { kAdviceCollapse = 25 }; /* MADV_COLLAPSE, which glibc 2.36 does not define. */
enum { kHugePageSize = 2 * kMebibyte, kSize = 18 * kMebibyte };

int main(void) {
  char* const memory = (char*)0x200000000000; /* NOLINT(performance-no-int-to-ptr) */
  EXPECT(mmap(memory, kSize, PROT_READ | PROT_WRITE,
              MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == memory);
  /* A clone maps it from the file's second page on, so this offset starts a huge page. */
  const size_t block_offset = kHugePageSize - kPageSize;
  memset(memory, 1, kSize);
  fill_pattern(memory + block_offset, kHugePageSize, 0);

  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    char* const moved = memory + (size_t)2 * kSize + kPageSize;
    EXPECT(mremap(memory, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, moved) == moved);
    EXPECT(has_pattern(moved + block_offset, kPageSize, 0));
    /* The kernel may refuse either advice. */
    madvise(moved, kSize, MADV_HUGEPAGE);
    madvise(moved + block_offset, kHugePageSize, kAdviceCollapse);
    EXPECT(has_pattern(moved + block_offset, kHugePageSize, 0));
    return 0;
  }
  const int succeeded_count = ff_join_clones(cluster, -1);
  ff_member clone;
  EXPECT(ff_get_member(cluster, 1, &clone) == 0);
  EXPECT(succeeded_count == 1 || strstr(clone.failure_reason, "moved shared memory") != NULL);
}
