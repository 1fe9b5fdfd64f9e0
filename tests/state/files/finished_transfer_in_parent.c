/* With FF_FORK_CALLING_THREAD, the daemon stops blocked writers before the fork handlers run. One
 * whose write has returned by then keeps running, because it can hold a lock that they need. */
#include "state.h"

/* The daemon inspects the idle threads between attaching to the writer and stopping it. */
enum { kIdleThreadCount = 300, kPipeBytes = 65536 };
static char buffer[kPipeBytes];
static int pipe_fds[2];
static atomic_int writer_tid;
static atomic_bool has_written;

static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static bool is_writer_traced(void) {
  char path[64], text[8192];
  snprintf(path, sizeof path, "/proc/self/task/%d/status", writer_tid);
  read_text_file(path, text, sizeof text);
  return strstr(text, "TracerPid:\t0\n") == NULL;
}

static void* write_byte(void* argument) {
  writer_tid = gettid();
  EXPECT(write(pipe_fds[1], "", 1) == 1);
  has_written = true;
  return wait_for_signal(argument);
}

static void* drain_pipe_after_attach(void* argument) {
  while (!is_writer_traced()) usleep(100);
  EXPECT(read(pipe_fds[0], buffer, kPipeBytes) > 0);
  return argument;
}

static pid_t check_writer_and_fork(void) {
  EXPECT(!has_written || !is_writer_traced());
  return fork();
}

int main(void) {
  EXPECT(pipe(pipe_fds) == 0 && fcntl(pipe_fds[1], F_SETPIPE_SZ, kPipeBytes) == kPipeBytes);
  EXPECT(write(pipe_fds[1], buffer, kPipeBytes) == kPipeBytes);
  start_thread(write_byte, NULL);
  wait_until_thread_sleeps(&writer_tid);
  start_thread(drain_pipe_after_attach, NULL);
  for (int index = 0; index < kIdleThreadCount; ++index) start_thread(wait_for_signal, NULL);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD,
                                         .fork_function = check_writer_and_fork};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) expect_clones_succeed(cluster);
}
