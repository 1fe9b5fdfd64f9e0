/* A fork(2) child of a clone never reads zeros where another thread replaces inherited memory.
 * Prints the clone's failure reason, which is empty if it has succeeded. */
#include "state.h"

enum { kPageCount = 6000, kMoveCount = 500, kFillByte = 7 };
static char* table;
static atomic_bool has_finished;

static void* replace_first_page(void* argument) {
  for (size_t index = 1; index <= kMoveCount; ++index) {
    EXPECT(mremap(table + index * kPageSize, kPageSize, kPageSize, MREMAP_MAYMOVE | MREMAP_FIXED,
                  table) == table);
    usleep(index % 100);
  }
  has_finished = true;
  return argument;
}

static void verify_first_page(void) { EXPECT(table[0] == kFillByte); }

int main(void) {
  const size_t size = (size_t)kPageCount * kPageSize;
  table = memset(map_memory(size, MAP_PRIVATE, -1), kFillByte, size);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    start_thread(replace_first_page, NULL);
    while (!has_finished) EXPECT(WEXITSTATUS(run_in_child(verify_first_page)) == 0);
    return 0;
  }
  print_failure_reason(cluster);
}
