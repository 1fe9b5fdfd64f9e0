/* The timeout of a fork with FF_FORK_CALLING_THREAD expires during fork(2). The child continues
 * once the daemon's error has arrived. */
#include <errno.h>
#include <sys/ioctl.h>

#include "expect.h"

static int connection_fd;

static pid_t fork_late(void) {
  const pid_t pid = fork();
  int unread_bytes = 0;
  while (pid == 0 && unread_bytes <= 1) EXPECT(ioctl(connection_fd, FIONREAD, &unread_bytes) == 0);
  return pid;
}

int main(void) {
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 20};
  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD,
                                         .fork_function = fork_late};
  connection_fd = dup(STDOUT_FILENO); /* The call's socket gets the lowest free number. */
  close(connection_fd);
  for (int index = 0; index < 30; ++index) {
    ff_cluster* cluster = NULL;
    EXPECT(ff_fork_with_attributes(&options, &attributes, &cluster) == -ETIMEDOUT);
  }
  return 0;
}
