/* The break moves both ways, and realloc moves pages that the clone has not fetched. */
#include "state.h"

enum { kSize = 8 * kMebibyte };
static char* break_memory;
static char* block;

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(sbrk(0) == break_memory + kSize);
  EXPECT(sbrk(-kSize / 2) != (void*)-1 && sbrk(kSize) != (void*)-1);
  EXPECT(has_pattern(break_memory, kSize / 2, 1));
  EXPECT(is_zero(break_memory + kSize / 2 + kPageSize, kSize - kPageSize));
  block = realloc(block, (size_t)16 * kSize);
  EXPECT(block != NULL && has_pattern(block, kSize, 2));
}

int main(void) {
  static char output_buffer[BUFSIZ];
  setbuf(stdout, output_buffer);
  block = malloc(kSize);
  fill_pattern(block, kSize, 2);
  break_memory = sbrk(kSize);
  fill_pattern(break_memory, kSize, 1);
  fork_and_verify(verify);
}
