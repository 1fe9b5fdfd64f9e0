/* A clone starts further processes, and sends each a command on its channel. */
#include <errno.h>
#include <stdlib.h>
#include <string.h>

#include "expect.h"

enum { kProcessCount = 4, kSize = 32 << 20 };
static char* memory;

typedef struct {
  int process_fd;
  int output_fd;
} process;

static process start_process(ff_cluster* cluster, char command) {
  int output[2];
  int channel[2];
  EXPECT(pipe(output) == 0 && pipe(channel) == 0 && write(channel[1], &command, 1) == 1);
  const int process_fd = ff_start_process(cluster, output[1], channel[0]);
  EXPECT(process_fd >= 0);
  EXPECT(close(output[1]) == 0 && close(channel[0]) == 0 && close(channel[1]) == 0);
  return (process){process_fd, output[0]};
}

static int run_command(ff_cluster* cluster) {
  char command = 0;
  EXPECT(read(ff_get_process_channel(cluster), &command, 1) == 1);
  for (size_t offset = 0; offset < kSize; offset += 4096) EXPECT(memory[offset]++ == 1);
  if (command == 'f') return 7;
  while (command == 'w') pause();
  ff_cluster* nested = NULL;
  EXPECT(ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, &nested) == -ENOTSUP);
  EXPECT(ff_commit_result(cluster, "", 0) == -EPERM);
  return write(STDOUT_FILENO, &command, 1) != 1;
}

static void check_processes(ff_cluster* cluster) {
  memset(memory, 9, kSize);
  process processes[kProcessCount];
  for (int index = 0; index < kProcessCount; ++index) {
    processes[index] = start_process(cluster, (char)('0' + index));
  }
  char output[2];
  for (int index = 0; index < kProcessCount; ++index) {
    ff_process_usage usage = {0};
    EXPECT(ff_wait_process(processes[index].process_fd, &usage, -1) == 0 && usage.cpu_us > 0);
    EXPECT(read(processes[index].output_fd, output, 2) == 1 && output[0] == '0' + index);
  }

  EXPECT(ff_wait_process(start_process(cluster, 'f').process_fd, NULL, -1) == -ECHILD);
  EXPECT(strstr(ff_get_last_error(), "status 7") != NULL);

  const process waiting = start_process(cluster, 'w');
  EXPECT(ff_wait_process(waiting.process_fd, NULL, 0) == -ETIMEDOUT);
  EXPECT(close(waiting.process_fd) == 0 && read(waiting.output_fd, output, 1) == 0);

  EXPECT(ff_start_process(cluster, 999, STDERR_FILENO) == -EBADF);
  start_process(cluster, 'w'); /* Ends with the clone. */
}

int main(void) {
  memory = malloc(kSize);
  EXPECT(memory != NULL);
  memset(memory, 1, kSize);
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    EXPECT(ff_get_process_channel(cluster) == -1);
    expect_clones_succeed(cluster);
  } else if (ff_get_process_channel(cluster) >= 0) {
    return run_command(cluster);
  } else {
    check_processes(cluster);
  }
}
