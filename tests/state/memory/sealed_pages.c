/* No process of a clone can remove the mappings that keep its userfaultfds open, without which
 * unfetched pages would read as zeros after the daemon's death. */
#include <sys/shm.h>

#include "state.h"

static void* find_mapping(const char* name) {
  FILE* maps = fopen("/proc/self/maps", "r");
  EXPECT(maps != NULL);
  void* address = NULL;
  for (char line[4096]; fgets(line, sizeof line, maps) != NULL;) {
    if (strstr(line, name) != NULL) EXPECT(sscanf(line, "%p", &address) == 1);
  }
  EXPECT(fclose(maps) == 0 && address != NULL);
  return address;
}

static void expect_sealed_mapping(const char* name) {
  void* address = find_mapping(name);
  void* other_page = map_memory(kPageSize, MAP_PRIVATE, -1);
  const int move_flags = MREMAP_MAYMOVE | MREMAP_FIXED;
  EXPECT(munmap(address, kPageSize) == -1 && errno == EPERM);
  EXPECT(mmap(address, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) ==
         MAP_FAILED);
  EXPECT(mremap(other_page, kPageSize, kPageSize, move_flags, address) == MAP_FAILED);
  EXPECT(mremap(address, kPageSize, kPageSize, move_flags, other_page) == MAP_FAILED);
  const int segment_id = shmget(IPC_PRIVATE, kPageSize, 0600);
  const void* segment = shmat(segment_id, address, SHM_REMAP);
  EXPECT(shmctl(segment_id, IPC_RMID, NULL) == 0 && segment == MAP_FAILED);
  EXPECT(munmap(NULL, kMebibyte) == 0 && find_mapping(name) == address);
}

static void expect_sealed_mappings(void) {
  expect_sealed_mapping("[io_uring]");
  expect_sealed_mapping("barrier");
}

static void verify(bool is_clone) {
  if (!is_clone) return;
  expect_sealed_mappings();
  EXPECT(run_in_child(expect_sealed_mappings) == 0);
}

int main(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  verify(true);
  fork_and_verify(verify);
}
