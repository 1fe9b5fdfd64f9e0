/* An unread packet of a pipe with O_DIRECT does not merge with the next one. */
#include "state.h"

static int fds[2];

static void verify(bool is_clone) {
  (void)is_clone;
  char buffer[16];
  EXPECT(write(fds[1], "second", 6) == 6);
  EXPECT(read(fds[0], buffer, sizeof buffer) == 5);
  EXPECT(read(fds[0], buffer, sizeof buffer) == 6);
}

int main(void) {
  EXPECT(pipe2(fds, O_DIRECT) == 0 && write(fds[1], "first", 5) == 5);
  fork_and_verify(verify);
}
