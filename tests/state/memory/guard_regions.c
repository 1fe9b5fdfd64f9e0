/* A guard region stays inaccessible. Where the kernel has none, PROT_NONE takes its place. */
#include "state.h"

enum { kAdviceGuardInstall = 102, kLargeSize = 24 * kMebibyte, kSmallSize = 4 * kPageSize };
static char* guard_pages[2];

static void verify(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < 2; ++index) {
    EXPECT(guard_pages[index][-1] == 1 && guard_pages[index][kPageSize] == 1);
    EXPECT(access(guard_pages[index], F_OK) == -1 && errno == EFAULT);
  }
}

int main(void) {
  for (int index = 0; index < 2; ++index) {
    const size_t size = index == 0 ? kSmallSize : kLargeSize;
    guard_pages[index] = (char*)memset(map_memory(size, MAP_PRIVATE, -1), 1, size) + size / 2;
    EXPECT(madvise(guard_pages[index], kPageSize, kAdviceGuardInstall) == 0 ||
           mprotect(guard_pages[index], kPageSize, PROT_NONE) == 0);
  }
  fork_and_verify(verify);
  if (madvise(map_memory(kLargeSize, MAP_SHARED, -1), kPageSize, kAdviceGuardInstall) == 0) {
    EXPECT(ff_check_fork() == -ENOTSUP && strstr(ff_get_last_error(), "guard region") != NULL);
  }
}
