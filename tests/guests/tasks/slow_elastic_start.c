/* Submits a task to an elastic fork that is still restoring at its queue timeout. Prints the result
 * of the receive, and keeps the queue open until the end of standard input. The clone creates the
 * file argv[1]. */
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>

#include "expect.h"

int main(int argc, char** argv) {
  EXPECT(argc == 2);
  /* A clone fetches an open memfd before it starts. */
  static char block[1 << 20];
  const int memory_fd = memfd_create("data", 0);
  for (int index = 0; index < 48; ++index) {
    EXPECT(getrandom(block, sizeof block, 0) == sizeof block);
    EXPECT(write(memory_fd, block, sizeof block) == sizeof block);
  }
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {.flags = FF_FORK_ELASTIC | FF_FORK_NO_STANDBY,
                                         .queue_timeout_ms = 2000};
  ff_cluster* cluster = NULL;
  ff_task task;
  const int id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(id >= 0);
  if (id > 0) {
    EXPECT(creat(argv[1], 0644) >= 0);
    while (ff_claim_task(cluster, &task, -1) == 1) {
      EXPECT(ff_complete_task(cluster, task.id, "", 0) == 0);
    }
    _exit(0);
  }
  EXPECT(ff_submit_task(cluster, "", 0, -1) == 0 && ff_close_tasks(cluster) == 0);
  EXPECT(dprintf(STDOUT_FILENO, "submitted\n") > 0);
  EXPECT(dprintf(STDOUT_FILENO, "%d\n", ff_receive_task_output(cluster, &task, -1)) > 0);
  return getchar() != EOF;
}
