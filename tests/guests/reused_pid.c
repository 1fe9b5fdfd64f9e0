/* A parent exits after a line on standard input, with a message in its mailbox. A process of
 * another user then gets its PID, and must not receive the message. The test stops etcd before that
 * line, so that the daemon cannot record the exit. */
#include "fork_with_pid.h"

int main(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) return 0;
  EXPECT(ff_send_message(cluster, 0, "x", 1) == 0);
  puts("sent");
  fflush(stdout);
  EXPECT(getchar() == '\n');
  const pid_t parent_pid = getpid();
  if (fork() > 0 || fork_with_pid(parent_pid) > 0) return 0;
  char message = 0;
  EXPECT(setuid(54321) == 0);
  puts(ff_receive_message(cluster, NULL, &message, 1, 0) < 0 ? "refused" : "received");
  return 0;
}
