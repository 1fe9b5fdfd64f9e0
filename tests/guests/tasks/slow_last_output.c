/* The only clone exits right after its last output, which needs seconds on a slow link. The earlier
 * tasks are short, so that its daemon has that task in advance. */
#include <stdlib.h>

#include "expect.h"

enum { kTaskCount = 100, kLastOutputBytes = 25 << 20 };

int main(void) {
  static char output[kLastOutputBytes];
  ff_cluster* cluster = NULL;
  ff_task task;
  const int is_clone = fork_clones(1, &cluster) > 0;
  for (int number = 1; number <= kTaskCount; ++number) {
    if (is_clone) {
      EXPECT(ff_claim_task(cluster, &task, -1) == 1);
      EXPECT(ff_complete_task(cluster, task.id, output, number == kTaskCount ? sizeof output : 1) ==
             0);
    } else {
      EXPECT(ff_submit_task(cluster, "x", 1, -1) >= 0);
    }
  }
  if (is_clone) _exit(0);
  EXPECT(ff_close_tasks(cluster) == 0);
  for (int index = 0; index < kTaskCount; ++index) {
    EXPECT(ff_receive_task_output(cluster, &task, -1) == 1);
    free(task.data);
  }
  return 0;
}
