/* A process of user UID connects to the daemon and exits, and its connection stays open. A parent
 * then gets that process's PID. A call on the old connection must not receive the parent's message.
 *
 * Usage: stale_connection UID */
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include "fork_with_pid.h"

static int substitute_fd = -1;

/* Overrides connect(2), so that libflockfork makes its calls on `substitute_fd` once that is set.
 */
int connect(int fd, __CONST_SOCKADDR_ARG addr, socklen_t len) {
  if (substitute_fd >= 0) return dup2(substitute_fd, fd) == fd ? 0 : -1;
  return (int)syscall(SYS_connect, fd, addr.__sockaddr__, len);
}

static void expect_child_succeeds(void) {
  int status = 0;
  EXPECT(wait(&status) > 0 && status == 0);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  const int socket_fd = socket(AF_UNIX, SOCK_STREAM, 0);
  const pid_t first_pid = fork();
  if (first_pid == 0) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    strncpy(address.sun_path, getenv("FLOCKFORK_SOCKET"), sizeof address.sun_path - 1);
    EXPECT(setuid(atoi(arguments[1])) == 0);
    EXPECT(connect(socket_fd, (struct sockaddr*)&address, sizeof address) == 0);
    return 0;
  }
  expect_child_succeeds();
  if (fork_with_pid(first_pid) > 0) {
    expect_child_succeeds();
    return 0;
  }

  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) return 0;
  EXPECT(ff_send_message(cluster, 0, "x", 1) == 0);
  substitute_fd = socket_fd;
  char message = 0;
  EXPECT(ff_receive_message(cluster, NULL, &message, 1, 0) < 0);
  substitute_fd = -1;
  EXPECT(ff_receive_message(cluster, NULL, &message, 1, 0) == 1);
  return 0;
}
