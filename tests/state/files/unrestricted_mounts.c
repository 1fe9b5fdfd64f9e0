/* An unprivileged process forks from a mount namespace that restricts nothing, with several threads
 * that have no_new_privs and no Landlock rules. Its clone, which has another /proc, forks too. */
#include <sys/prctl.h>

#include "state.h"

static void* wait_forever(void* argument) { return pause() == 0 ? argument : NULL; }

static void verify_user(bool is_clone) {
  (void)is_clone;
  EXPECT(getuid() == 54321);
}

static void fork_again(bool is_clone) {
  if (is_clone) fork_and_verify(verify_user);
}

int main(void) {
  EXPECT(unshare(CLONE_NEWNS) == 0 && setgid(54321) == 0 && setuid(54321) == 0);
  EXPECT(prctl(PR_SET_DUMPABLE, 1) == 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  start_thread(wait_forever, NULL);
  fork_and_verify(fork_again);
}
