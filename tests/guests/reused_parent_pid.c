/* A parent exits, and a process of the same user gets its PID and a copy of its handle. The fork's
 * record names that PID and that user, but the process is not the parent. */
#include "fork_with_pid.h"

int main(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) return 0;
  const pid_t parent_pid = getpid();
  if (fork() > 0 || fork_with_pid(parent_pid) > 0) return 0;
  puts(ff_kill_clones(cluster) == -EPERM ? "refused" : "accepted");
  return 0;
}
