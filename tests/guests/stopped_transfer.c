/* Stops its daemon in the middle of a transfer of outputs and of an input. The calls must time out,
 * and lose nothing. Usage: stopped_transfer DAEMON_PID */
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>

#include "expect.h"

enum { kTaskCount = 3000, kOutputBytes = 1001 };

static char bytes[512 << 10];

/* Returns the first result that is not an output. */
static int receive_outputs(ff_cluster* cluster, int timeout_ms, int64_t* output_count) {
  ff_task task;
  int result = 0;
  for (; (result = ff_receive_task_output(cluster, &task, timeout_ms)) == 1; ++*output_count) {
    memset(bytes, (int)task.id, kOutputBytes);
    EXPECT(task.size == kOutputBytes && memcmp(task.data, bytes, kOutputBytes) == 0);
    free(task.data);
  }
  return result;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  const pid_t daemon_pid = (pid_t)strtol(arguments[1], NULL, 10);
  ff_cluster* cluster = NULL;
  ff_task task;
  if (fork_clones(1, &cluster) > 0) {
    for (int count = 1; ff_claim_task(cluster, &task, -1) == 1; ++count) {
      ff_complete_task(cluster, task.id, memset(bytes, (int)task.id, kOutputBytes), kOutputBytes);
      if (count == kTaskCount) EXPECT(ff_wait_barrier(cluster, -1) == 0);
    }
    _exit(0);
  }
  int64_t task_count = 0;
  while (task_count < kTaskCount) EXPECT(ff_submit_task(cluster, "", 0, -1) == task_count++);
  EXPECT(ff_wait_barrier(cluster, -1) == 0 && ff_receive_task_output(cluster, &task, -1) == 1);
  EXPECT(ff_submit_task(cluster, "", 0, -1) == task_count++ && kill(daemon_pid, SIGSTOP) == 0);
  int64_t result = 0;
  while ((result = ff_submit_task(cluster, bytes, sizeof bytes, 0)) == task_count) ++task_count;
  int64_t output_count = 1;
  EXPECT(result == -ETIMEDOUT && receive_outputs(cluster, 0, &output_count) == -ETIMEDOUT);
  EXPECT(kill(daemon_pid, SIGCONT) == 0 && ff_submit_task(cluster, "", 0, -1) == task_count++);
  EXPECT(ff_close_tasks(cluster) == 0 && receive_outputs(cluster, -1, &output_count) == 0);
  EXPECT(output_count == task_count);
  return 0;
}
