/* queued_fork CLONE_COUNT MIN_CLONE_COUNT FLAGS QUEUE_TIMEOUT_MS CLONE_DURATION_MS
 *
 * Prints the fork ID once ff_fork has returned, and then the result of ff_join_clones. With a
 * CLONE_DURATION_MS of -1, all clones run until they are killed; with -2, only clone 1 does. */
#include <poll.h>
#include <stdlib.h>

#include "expect.h"

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 6);
  long values[6];
  for (int index = 1; index < 6; ++index) values[index] = strtol(arguments[index], NULL, 10);
  const ff_fork_options options = {
      .clone_count = values[1], .min_clone_count = values[2], .timeout_ms = 600000};
  const ff_fork_attributes attributes = {.flags = values[3], .queue_timeout_ms = values[4]};
  ff_cluster* cluster = NULL;
  int result = ff_fork_with_attributes(&options, &attributes, &cluster);
  if (result > 0) _exit(result > 1 && values[5] == -2 ? 0 : poll(NULL, 0, (int)values[5]));
  if (result == 0) {
    printf("%s\n", ff_get_fork_id(cluster));
    fflush(stdout);
    result = ff_join_clones(cluster, -1);
  }
  printf("%d %s\n", result, result < 0 ? ff_get_last_error() : "");
  return result <= 0;
}
