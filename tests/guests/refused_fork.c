/* Usage: refused_fork CLONE_COUNT [listen]
 *
 * Makes a fork that must fail and prints its errno name and error text. After a line on standard
 * input it forks one clone, to show that the parent is unharmed. `listen` adds a listening TCP
 * socket, which cannot be forked, to the first call.
 */
#include <netinet/in.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

#include "expect.h"

int main(int argument_count, char** arguments) {
  int listener = -1;
  if (argument_count > 2) {
    const struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    listener = socket(AF_INET, SOCK_STREAM, 0);
    EXPECT(bind(listener, (const struct sockaddr*)&address, sizeof address) == 0);
    EXPECT(listen(listener, 1) == 0);
  }

  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = strtoul(arguments[1], NULL, 10)};
  const int error = ff_fork(&options, &cluster);
  EXPECT(error < 0 && cluster == NULL);
  printf("%s %s\n", strerrorname_np(-error), ff_get_last_error());
  fflush(stdout);

  if (listener >= 0) close(listener);
  if (getchar() == EOF) return 0;
  if (fork_clones(1, &cluster) == 0) expect_clones_succeed(cluster);
  return 0;
}
