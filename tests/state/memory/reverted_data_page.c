/* MADV_DONTNEED on the program's data segment never brings back the parent's write. */
#include "state.h"

static _Alignas(kPageSize) char page[kPageSize] = {7};

int main(void) {
  page[0] = 8;
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    return madvise(page, kPageSize, MADV_DONTNEED) == 0 && *(volatile char*)page == 7 ? 0 : 1;
  }
  ff_member clone;
  const int succeeded_count = ff_join_clones(cluster, -1);
  EXPECT(ff_get_member(cluster, 1, &clone) == 0);
  EXPECT(succeeded_count == 1 || strstr(clone.failure_reason, "discarded a file page") != NULL);
}
