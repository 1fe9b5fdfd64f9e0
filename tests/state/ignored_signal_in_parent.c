/* With FF_FORK_CALLING_THREAD, the daemon traces the calling thread, for which the kernel then
 * queues ignored signals. They do not shorten another thread's blocked write, and a fork handler
 * can still wait for that write. */
#include "state.h"

enum { kSize = kMebibyte };
static char source[kSize], destination[kSize];
static int pipe_fds[2];
static atomic_int writer_tid;
static pthread_t writer;

static void* write_buffer(void* argument) {
  writer_tid = gettid();
  EXPECT(write(pipe_fds[1], source, kSize) == kSize);
  return argument;
}

static void finish_write(void) {
  for (ssize_t offset = 0, read_bytes = 0; offset < kSize; offset += read_bytes) {
    read_bytes = read(pipe_fds[0], destination, kSize - offset);
    EXPECT(read_bytes > 0);
  }
  EXPECT(pthread_join(writer, NULL) == 0);
}

/* The mask makes the kernel select the other thread, as a system call stop of this one does. */
static pid_t fork_after_signal(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  EXPECT(pthread_sigmask(SIG_BLOCK, &signals, NULL) == 0 && kill(getpid(), SIGCHLD) == 0);
  EXPECT(pthread_sigmask(SIG_UNBLOCK, &signals, NULL) == 0);
  return fork();
}

static pid_t fork_after_write(void) {
  finish_write();
  return fork();
}

static void fork_beside_writer(pid_t (*fork_function)(void)) {
  writer_tid = 0;
  writer = start_thread(write_buffer, NULL);
  wait_until_thread_sleeps(&writer_tid);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD,
                                         .fork_function = fork_function};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) exit(0);
  expect_clones_succeed(cluster);
}

int main(void) {
  EXPECT(pipe(pipe_fds) == 0);
  fork_beside_writer(fork_after_signal);
  finish_write();
  fork_beside_writer(fork_after_write);
}
