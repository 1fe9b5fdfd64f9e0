/* Checks the limits and the argument errors of the task calls.
 * Usage: task_limits count|bytes|output|disk|concurrent_disk|user */
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "expect.h"

enum { kMaxInputBytes = 16 << 20, kMaxOutputBytes = 1 << 30, kMaxUnfinishedCount = 65536 };

static char* map_zeros(void) {
  char* bytes =
      mmap(NULL, kMaxOutputBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(bytes != MAP_FAILED);
  return bytes;
}

/* After a barrier, answers each task with `output_bytes`, of which the last is 1. */
static ff_cluster* start_worker(size_t output_bytes) {
  ff_cluster* cluster = NULL;
  ff_task task;
  if (fork_clones(1, &cluster) == 0) {
    EXPECT(ff_claim_task(cluster, &task, 0) == -EPERM);
    EXPECT(ff_complete_task(cluster, 0, "", 0) == -EPERM);
    return cluster;
  }
  EXPECT(ff_submit_task(cluster, "", 0, 0) == -EPERM);
  EXPECT(ff_close_tasks(cluster) == -EPERM);
  EXPECT(ff_receive_task_output(cluster, &task, 0) == -EPERM);
  EXPECT(ff_claim_task(cluster, NULL, 0) == -EINVAL);
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  char* output = map_zeros();
  output[output_bytes - 1] = 1;
  while (ff_claim_task(cluster, &task, -1) == 1) {
    free(task.data);
    EXPECT(ff_complete_task(cluster, task.id, output, kMaxOutputBytes + 1) == -EINVAL);
    EXPECT(ff_complete_task(cluster, task.id, output, output_bytes) == 0);
  }
  _exit(0);
}

static void receive_all_outputs(ff_cluster* cluster, int64_t task_count, size_t output_bytes) {
  EXPECT(ff_close_tasks(cluster) == 0);
  ff_task task;
  for (int64_t index = 0; index < task_count; ++index) {
    EXPECT(ff_receive_task_output(cluster, &task, -1) == 1);
    EXPECT(task.size == output_bytes && ((char*)task.data)[output_bytes - 1] == 1);
    free(task.data);
  }
  EXPECT(ff_receive_task_output(cluster, &task, -1) == 0);
  expect_clones_succeed(cluster);
}

static void check_submission_limit(int64_t task_count, size_t input_bytes) {
  ff_cluster* cluster = start_worker(1);
  char* input = map_zeros();
  EXPECT(ff_submit_task(cluster, input, kMaxInputBytes + 1, 0) == -EMSGSIZE);
  EXPECT(ff_submit_task(cluster, NULL, 1, 0) == -EINVAL);
  /* A partly transferred input queues nothing. */
  EXPECT(mprotect(input + kMaxInputBytes, kMaxInputBytes, PROT_NONE) == 0);
  EXPECT(ff_submit_task(cluster, input + kMaxInputBytes / 2, kMaxInputBytes, -1) == -EFAULT);
  for (int64_t task_id = 0; task_id < task_count; ++task_id) {
    EXPECT(ff_submit_task(cluster, input, input_bytes, -1) == task_id);
  }
  EXPECT(ff_submit_task(cluster, "", 0, 50) == -ETIMEDOUT);
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  EXPECT(ff_submit_task(cluster, "", 0, -1) == task_count);
  receive_all_outputs(cluster, task_count + 1, 1);
}

static void check_largest_output(void) {
  ff_cluster* cluster = start_worker(kMaxOutputBytes);
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  EXPECT(ff_submit_task(cluster, NULL, 0, -1) == 0);
  receive_all_outputs(cluster, 1, kMaxOutputBytes);
}

static void check_full_disk(void) {
  ff_cluster* cluster = start_worker(kMaxInputBytes);
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  int64_t task_count = 0;
  int64_t result = 0;
  for (; (result = ff_submit_task(cluster, "", 0, -1)) == task_count; ++task_count) usleep(50000);
  EXPECT(result == -ENOSPC);
  receive_all_outputs(cluster, task_count, kMaxInputBytes);
}

static void* submit_large_input(void* input) {
  ff_cluster* queue = NULL;
  ff_task_queue_address address;
  ff_task task;
  EXPECT(ff_open_task_queue(&(ff_task_queue_options){.max_input_bytes = 1}, &address, &queue) == 0);
  const int64_t result = ff_submit_task(queue, input, 100 << 20, -1);
  EXPECT(result == 0 || result == -ENOSPC);
  EXPECT(ff_receive_task_output(queue, &task, 1000) == -ETIMEDOUT);
  return NULL;
}

/* The disk has room for one of the inputs. */
static void check_concurrent_submissions(void) {
  pthread_t threads[4];
  for (int index = 0; index < 4; ++index) {
    EXPECT(pthread_create(&threads[index], NULL, submit_large_input, map_zeros()) == 0);
  }
  for (int index = 0; index < 4; ++index) pthread_join(threads[index], NULL);
}

static void check_other_user(void) {
  ff_cluster* queue = NULL;
  ff_task_queue_address address;
  EXPECT(ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) == 0);
  EXPECT(ff_join_clones(queue, 0) == -EPERM);
  EXPECT(ff_read_result(queue, 1, 0, NULL, 0) == -EPERM);
  EXPECT(ff_submit_task(queue, "input", 5, -1) == 0);
  if (fork() == 0) {
    EXPECT(ff_close_tasks(queue) == -EPERM);
    EXPECT(setuid(65534) == 0 && prctl(PR_SET_DUMPABLE, 1) == 0);
    const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
    ff_cluster* cluster = NULL;
    ff_task task;
    const int member_id = ff_fork_for_task_queue(&options, 0, &address, &cluster);
    EXPECT(member_id == 0 || ff_claim_task(cluster, &task, -1) == -EPERM);
    if (member_id == 0) expect_clones_succeed(cluster);
    _exit(0);
  }
  int wait_status = 0;
  EXPECT(wait(&wait_status) > 0 && wait_status == 0);
  ff_close_cluster(queue);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  if (strcmp(arguments[1], "count") == 0) check_submission_limit(kMaxUnfinishedCount, 0);
  if (strcmp(arguments[1], "bytes") == 0) check_submission_limit(16, kMaxInputBytes);
  if (strcmp(arguments[1], "output") == 0) check_largest_output();
  if (strcmp(arguments[1], "disk") == 0) check_full_disk();
  if (strcmp(arguments[1], "concurrent_disk") == 0) check_concurrent_submissions();
  if (strcmp(arguments[1], "user") == 0) check_other_user();
  return 0;
}
