/* With FF_FORK_CALLING_THREAD, a file offset and a pipe that another thread advances are of the
 * same instant as memory. */
#include <sys/ioctl.h>

#include "state.h"

static atomic_int step_count;
static atomic_bool is_finished;
static int fds[2];
static bool is_pipe;

static void* advance_descriptor(void* argument) {
  for (; !is_finished && usleep(1000) == 0; ++step_count) {
    EXPECT(is_pipe ? write(fds[1], "", 1) == 1 : lseek(fds[0], 1, SEEK_CUR) > 0);
  }
  return argument;
}

/* The delay gives a thread that is not stopped the time to advance. */
static pid_t fork_slow_child(void) {
  const pid_t pid = fork();
  if (pid == 0) usleep(50000);
  return pid;
}

static void fork_beside_thread(void) {
  step_count = 0;
  is_finished = false;
  const pthread_t thread = start_thread(advance_descriptor, NULL);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD,
                                         .fork_function = fork_slow_child};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) {
    int byte_count = (int)lseek(fds[0], 0, SEEK_CUR);
    EXPECT(!is_pipe || ioctl(fds[0], FIONREAD, &byte_count) == 0);
    EXPECT(byte_count == step_count || byte_count == step_count + 1);
    exit(0);
  }
  is_finished = true;
  EXPECT(pthread_join(thread, NULL) == 0 && close(fds[0]) == 0);
  expect_clones_succeed(cluster);
}

int main(void) {
  fds[0] = open("input", O_RDONLY | O_CREAT, 0644);
  fork_beside_thread();
  is_pipe = true;
  EXPECT(pipe(fds) == 0);
  fork_beside_thread();
}
