/* The parent reads its clone's result after a line on standard input. The test kills the parent's
 * daemon before that line, and restarts it afterwards. */
#include "expect.h"

int main(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) return ff_commit_result(cluster, "x", 1) != 0;
  expect_clones_succeed(cluster);
  puts("joined");
  fflush(stdout);
  EXPECT(getchar() == '\n');
  char result = 0;
  EXPECT(ff_read_result(cluster, 1, 0, &result, 1) == 1 && result == 'x');
  return 0;
}
