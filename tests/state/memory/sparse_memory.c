/* Huge reservations, a fragmented range and inaccessible pages keep their contents. */
#include "state.h"

static const size_t kReservationSize = (size_t)8 << 40;
static const size_t kSharedSize = (size_t)32 << 30; /* Above the limit on copied bytes. */
enum { kFragmentCount = 10000, kStride = 2 * kPageSize };
static char *reservation, *shared_memory, *fragments, *protected_memory;

static void read_protected_memory(void) { EXPECT(*(volatile char*)protected_memory != 0); }

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(has_pattern(reservation + kReservationSize / 2, kPageSize, 1));
  EXPECT(is_zero(reservation + kReservationSize / 2 - kMebibyte, kMebibyte));
  EXPECT(has_pattern(shared_memory + kSharedSize / 2, kPageSize, 3));
  EXPECT(is_zero(shared_memory + kSharedSize / 2 + kPageSize, kMebibyte));
  EXPECT(has_pattern(shared_memory + kSharedSize / 2 - kMebibyte, kPageSize, 4));
  EXPECT(is_zero(shared_memory + kSharedSize / 2 - kMebibyte / 2, kMebibyte / 2));
  for (size_t index = 0; index < kFragmentCount; ++index) {
    EXPECT(fragments[index * kStride] == 1 &&
           is_zero(fragments + index * kStride + 1, kStride - 1));
  }
  EXPECT(WTERMSIG(run_in_child(read_protected_memory)) == SIGSEGV);
  EXPECT(mprotect(protected_memory, kPageSize, PROT_READ) == 0);
  EXPECT(has_pattern(protected_memory, kPageSize, 2));
}

int main(void) {
  reservation = map_memory(kReservationSize, MAP_PRIVATE | MAP_NORESERVE, -1);
  fill_pattern(reservation + kReservationSize / 2, kPageSize, 1);
  shared_memory = map_memory(kSharedSize, MAP_SHARED | MAP_NORESERVE, -1);
  fill_pattern(shared_memory + kSharedSize / 2, kPageSize, 3);
  fill_pattern(shared_memory + kSharedSize / 2 - kMebibyte, kPageSize, 4);
  fragments = map_memory((size_t)kFragmentCount * kStride, MAP_PRIVATE, -1);
  madvise(fragments, (size_t)kFragmentCount * kStride, MADV_NOHUGEPAGE);
  for (size_t index = 0; index < kFragmentCount; ++index) fragments[index * kStride] = 1;
  protected_memory = map_memory(kPageSize, MAP_PRIVATE, -1);
  fill_pattern(protected_memory, kPageSize, 2);
  EXPECT(mprotect(protected_memory, kPageSize, PROT_NONE) == 0);
  fork_and_verify(verify);
}
