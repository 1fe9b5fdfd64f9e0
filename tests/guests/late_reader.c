/* A clone forks and exits at once: with status 1 if argv[1] is "fail", or else with status 0 and
 * before a kill. With "queue_end" it runs until the end of its task queue kills it. Prints the ID
 * of that nested fork, whose clone reads its memory only once the file argv[2] exists. */
#include <string.h>

#include "expect.h"

enum { kWordCount = 4 << 20 };
static const ff_fork_options kOptions = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
static volatile uint64_t words[kWordCount];

static const char* fork_reader(const char* start_path) {
  for (uint64_t index = 0; index < kWordCount; ++index) words[index] = index + 1;
  ff_cluster* cluster = NULL;
  const int id = ff_fork_with_flags(&kOptions, FF_FORK_NO_STANDBY, &cluster);
  EXPECT(id >= 0);
  if (id == 0) return ff_get_fork_id(cluster);
  while (access(start_path, F_OK) != 0) usleep(10000);
  for (uint64_t index = 0; index < kWordCount; ++index) EXPECT(words[index] == index + 1);
  _exit(0);
}

static int fork_in_task(const char* start_path) {
  ff_cluster* queue = NULL;
  ff_cluster* cluster = NULL;
  ff_task_queue_address address;
  ff_task task;
  EXPECT(ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) == 0);
  const int id = ff_fork_for_task_queue(&kOptions, 0, &address, &cluster);
  EXPECT(id >= 0);
  if (id > 0) {
    EXPECT(ff_claim_task(cluster, &task, -1) == 1);
    const char* fork_id = fork_reader(start_path);
    EXPECT(ff_complete_task(cluster, task.id, fork_id, strlen(fork_id) + 1) == 0);
    _exit(pause());
  }
  EXPECT(ff_submit_task(queue, "", 0, -1) == 0 && ff_close_tasks(queue) == 0);
  EXPECT(ff_receive_task_output(queue, &task, -1) == 1);
  EXPECT(puts(task.data) >= 0);
  return ff_join_clones(cluster, -1) < 0;
}

int main(int argc, char** argv) {
  EXPECT(argc == 3);
  if (strcmp(argv[1], "queue_end") == 0) return fork_in_task(argv[2]);
  const int exit_status = strcmp(argv[1], "fail") == 0;
  ff_cluster* cluster = NULL;
  const int id = ff_fork(&kOptions, &cluster);
  EXPECT(id >= 0);
  if (id > 0) {
    const char* fork_id = fork_reader(argv[2]);
    EXPECT(ff_send_message(cluster, 0, fork_id, strlen(fork_id)) == 0);
    _exit(exit_status);
  }
  char fork_id[64] = "";
  EXPECT(ff_receive_message(cluster, NULL, fork_id, sizeof fork_id - 1, -1) > 0);
  EXPECT(ff_join_clones(cluster, -1) == 1 - exit_status);
  if (exit_status == 0) EXPECT(ff_kill_clones(cluster) == 0);
  return puts(fork_id) < 0;
}
