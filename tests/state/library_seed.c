/* Beside another thread, a library's fork handler that seeds a generator refuses the fork. */
#include "state.h"

int start_generator(void);

int main(void) {
  EXPECT(start_generator() == 0 && ff_check_fork() == -ENOTSUP);
  EXPECT(strstr(ff_get_last_error(), "libseeded_generator.so may reseed") != NULL);
}
