/* Memory that fork(2) wipes is zero in clones. Memory that it omits, or that is paged out, reaches
 * them. The advice applies to their own children. */
#include "state.h"

enum { kSize = kMebibyte };
static char *omitted_memory, *wiped_memory, *omitted_wiped_memory, *unfetched_memory,
    *paged_out_memory;

static void overwrite_memory(void) {
  fill_pattern(omitted_memory, kSize, 9);
  fill_pattern(wiped_memory, kSize, 9);
}

static void verify_child(void) {
  EXPECT(msync(omitted_memory, kSize, MS_ASYNC) == -1 && errno == ENOMEM);
  EXPECT(is_zero(wiped_memory, kSize));
}

static void verify_nested_fork(bool is_clone) {
  EXPECT(is_clone ? is_zero(unfetched_memory, kSize) : has_pattern(unfetched_memory, kSize, 5));
}

static void verify(void) {
  EXPECT(is_zero(wiped_memory, kSize) && is_zero(omitted_wiped_memory, kSize));
  fill_pattern(wiped_memory, kSize, 2);
  EXPECT(run_in_child(verify_child) == 0);
  EXPECT(has_pattern(omitted_memory, kSize / 2, 1) &&
         is_zero(omitted_memory + kSize / 2, kSize / 2));
  EXPECT(has_pattern(wiped_memory, kSize, 2) && has_pattern(paged_out_memory, kSize, 3));
  EXPECT(madvise(unfetched_memory, kSize, MADV_WIPEONFORK) == 0);
  fork_and_verify(verify_nested_fork);
}

static char* map_with_advice(size_t filled_size, unsigned seed, int advice) {
  char* memory = map_memory(kSize, MAP_PRIVATE, -1);
  fill_pattern(memory, filled_size, seed);
  EXPECT(madvise(memory, kSize, advice) == 0);
  return memory;
}

int main(void) {
  omitted_memory = map_with_advice(kSize / 2, 1, MADV_DONTFORK);
  wiped_memory = map_with_advice(kSize, 2, MADV_WIPEONFORK);
  omitted_wiped_memory = map_with_advice(kSize, 4, MADV_WIPEONFORK);
  EXPECT(madvise(omitted_wiped_memory, kSize, MADV_DONTFORK) == 0);
  unfetched_memory = map_with_advice(kSize, 5, MADV_NORMAL);
  paged_out_memory = map_with_advice(kSize, 3, MADV_PAGEOUT); /* Has an effect only with swap. */
  fork_change_and_verify(overwrite_memory, verify);
}
