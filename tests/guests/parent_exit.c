/* After a line on standard input, the parent ends without closing its handle. Its clone prints the
 * final state and the failure reason of member 0 to its log.
 *
 * Usage: parent_exit EXIT_STATUS|crash|crash_at_exit|_exit|execve */
#include <signal.h>
#include <stdlib.h>
#include <string.h>

#include "expect.h"

static int crashes_at_exit = 0;

__attribute__((destructor)) static void crash_if_requested(void) {
  if (crashes_at_exit) raise(SIGKILL);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) {
    puts("started");
    fflush(stdout);
    ff_member parent = {.state = FF_MEMBER_RUNNING};
    while (ff_get_member(cluster, 0, &parent) != 0 || parent.state == FF_MEMBER_RUNNING) {
      usleep(20000);
    }
    printf("%s %s\n", parent.state == FF_MEMBER_FAILED ? "failed" : "succeeded",
           parent.failure_reason);
    return 0;
  }
  puts(ff_get_fork_id(cluster));
  fflush(stdout);
  EXPECT(getchar() == '\n');
  if (strcmp(arguments[1], "crash") == 0) raise(SIGKILL);
  if (strcmp(arguments[1], "_exit") == 0) _exit(0);
  if (strcmp(arguments[1], "execve") == 0) return execlp("true", "true", NULL);
  crashes_at_exit = strcmp(arguments[1], "crash_at_exit") == 0;
  return atoi(arguments[1]);
}
