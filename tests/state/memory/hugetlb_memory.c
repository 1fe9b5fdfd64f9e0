/* With no free huge page, reserved MAP_HUGETLB memory is copied, and unreserved memory is refused.
 * This changes a setting of the kernel, so it runs only under the emulator. */
#include "state.h"

enum { kHugePageSize = 2 * kMebibyte };
static char* memory;

static void overwrite_memory(void) { fill_pattern(memory, kHugePageSize, 2); }

static void verify(void) { EXPECT(has_pattern(memory, kHugePageSize, 1)); }

int main(void) {
  const int fd = open("/proc/sys/vm/nr_hugepages", O_WRONLY);
  EXPECT(pwrite(fd, "1", 1, 0) == 1);
  memory = map_memory(kHugePageSize, MAP_PRIVATE | MAP_HUGETLB, -1);
  EXPECT(pwrite(fd, "0", 1, 0) == 1 && close(fd) == 0);
  fill_pattern(memory, kHugePageSize, 1);
  fork_change_and_verify(overwrite_memory, verify);
  map_memory(kHugePageSize, MAP_PRIVATE | MAP_HUGETLB | MAP_NORESERVE, -1);
  ff_cluster* cluster = NULL;
  EXPECT(ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, &cluster) == -ENOTSUP);
  EXPECT(strstr(ff_get_last_error(), "free huge pages") != NULL);
}
