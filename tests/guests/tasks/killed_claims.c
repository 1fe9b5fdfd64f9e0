/* Checks that no clone sees the end of the tasks while it is being killed.
 * Usage: killed_claims MARKER_PATH. Such a clone creates that directory. */
#include <sys/stat.h>

#include "expect.h"

enum { kRoundCount = 100, kCloneCount = 3 };

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  for (int round = 0; round < kRoundCount; ++round) {
    ff_cluster* cluster = NULL;
    if (fork_clones(kCloneCount, &cluster) > 0) {
      ff_task task;
      /* These calls fetch the pages that the last ones need. */
      EXPECT(ff_claim_task(cluster, &task, 0) < 0 && mkdir("/", 0) != 0 && arguments[1][0] != 0);
      EXPECT(ff_send_message(cluster, 0, "", 0) == 0);
      _exit(ff_claim_task(cluster, &task, -1) == 0 && mkdir(arguments[1], 0700) == 0);
    }
    for (int count = 0; count < kCloneCount; ++count)
      EXPECT(ff_receive_message(cluster, NULL, NULL, 0, -1) == 0);
    usleep(20000);
    EXPECT(ff_kill_clones(cluster) == 0 && ff_join_clones(cluster, -1) == 0);
    ff_close_cluster(cluster);
  }
  return 0;
}
