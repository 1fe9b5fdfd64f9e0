/* The main stack grows after the fork, and the C library still finds its bounds. */
#include "state.h"

static void use_stack(void) {
  volatile char frame[6 * kMebibyte];
  for (size_t offset = sizeof frame; offset > 0; offset -= kPageSize) frame[offset - 1] = 1;
  for (size_t offset = sizeof frame; offset > 0; offset -= kPageSize)
    EXPECT(frame[offset - 1] == 1);
}

static void verify(bool is_clone) {
  (void)is_clone;
  pthread_attr_t attributes;
  size_t stack_size = 0;
  EXPECT(pthread_getattr_np(pthread_self(), &attributes) == 0);
  EXPECT(pthread_attr_getstacksize(&attributes, &stack_size) == 0 &&
         stack_size > (size_t)7 * kMebibyte);
  EXPECT(run_in_child(use_stack) == 0);
  use_stack();
}

int main(void) { fork_and_verify(verify); }
