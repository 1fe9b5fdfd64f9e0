/* An inherited memfd belongs to the clone's user. */
#include "state.h"

enum { kUserId = 54321 };
static int fd;

static void verify(bool is_clone) {
  (void)is_clone;
  struct stat status;
  EXPECT(fstat(fd, &status) == 0 && status.st_uid == kUserId && fchmod(fd, 0600) == 0);
}

int main(void) {
  EXPECT(setgid(kUserId) == 0 && setuid(kUserId) == 0);
  fd = memfd_create("data", 0);
  fork_and_verify(verify);
}
