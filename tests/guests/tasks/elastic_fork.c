/* An elastic fork of two clones, which must start with one. It prints a line once it has.
 * Each clone then sends a message to the other while it holds a task. */
#include <errno.h>
#include <poll.h>

#include "expect.h"

static void run_clone(ff_cluster* cluster, uint32_t clone_id) {
  EXPECT(ff_wait_barrier(cluster, -1) == -EINVAL);
  if (clone_id == 1) {
    EXPECT(ff_send_message(cluster, 2, "", 0) == -EINVAL);
    EXPECT(ff_send_message(cluster, 0, "", 0) == 0);
  }
  ff_task task;
  EXPECT(ff_claim_task(cluster, &task, -1) == 1);
  while (ff_get_clone_ids(cluster, NULL, 0) != 2) poll(NULL, 0, 10);
  uint32_t source_id = 0;
  EXPECT(ff_send_message(cluster, 3 - clone_id, "", 0) == 0);
  EXPECT(ff_receive_message(cluster, &source_id, NULL, 0, -1) == 0 && source_id == 3 - clone_id);
  do {
    EXPECT(ff_complete_task(cluster, task.id, "", 0) == 0);
  } while (ff_claim_task(cluster, &task, -1) == 1);
  EXPECT(ff_commit_result(cluster, &clone_id, sizeof clone_id) == 0);
  _exit(0);
}

int main(void) {
  const ff_fork_options options = {
      .clone_count = 2, .min_clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_ELASTIC, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) run_clone(cluster, member_id);

  uint32_t value = 0;
  EXPECT(ff_wait_barrier(cluster, -1) == -EINVAL);
  EXPECT(ff_receive_message(cluster, &value, NULL, 0, -1) == 0 && value == 1);
  EXPECT(ff_get_clone_ids(cluster, NULL, 0) == 1);
  EXPECT(ff_read_result(cluster, 2, 0, &value, sizeof value) == -ENOENT);
  puts("started");
  fflush(stdout);

  for (int index = 0; index < 2; ++index) EXPECT(ff_submit_task(cluster, "", 0, -1) == index);
  EXPECT(ff_close_tasks(cluster) == 0);
  ff_task task;
  for (int index = 0; index < 2; ++index) EXPECT(ff_receive_task_output(cluster, &task, -1) == 1);
  expect_clones_succeed(cluster);
  EXPECT(ff_read_result(cluster, 2, 0, &value, sizeof value) == sizeof value && value == 2);
  return 0;
}
