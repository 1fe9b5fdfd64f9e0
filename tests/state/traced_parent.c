/* With FF_FORK_CALLING_THREAD, a traced parent with shared memory can fork while its other threads
 * stay blocked. It is refused if one of them runs. */
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include "state.h"

static atomic_int writer_tid;
static atomic_long* shared_count;

static void* count_signals(void* argument) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  writer_tid = gettid();
  for (int number = 0; sigwait(&signals, &number) == 0;) ++*shared_count;
  return argument;
}

static void wait_until_writer_blocks(void) {
  while (writer_tid == 0) sched_yield();
  char path[64];
  snprintf(path, sizeof path, "/proc/self/task/%d/syscall", writer_tid);
  for (char text[16] = ""; strtol(text, NULL, 10) != SYS_rt_sigtimedwait; sched_yield()) {
    const int fd = open(path, O_RDONLY);
    EXPECT(fd >= 0 && read(fd, text, sizeof text - 1) > 0 && close(fd) == 0);
  }
}

static pid_t fork_after_write(void) {
  EXPECT(tgkill(getpid(), writer_tid, SIGUSR1) == 0);
  while (*shared_count == 1) sched_yield();
  wait_until_writer_blocks();
  return fork();
}

/* Returns once a child traces the main thread and has set `shared_count` to 1. */
static void start_tracer(void) {
  const pid_t pid = getpid();
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    *shared_count = ptrace(PTRACE_SEIZE, pid, 0L, 0L) == 0 ? 1 : -1;
    for (int status = 0; waitpid(pid, &status, 0) == pid && WIFSTOPPED(status);) {
      ptrace(PTRACE_CONT, pid, 0L, (long)WSTOPSIG(status));
    }
    _exit(0);
  }
  while (*shared_count == 0) sched_yield();
  EXPECT(*shared_count == 1);
}

int main(void) {
  shared_count = map_memory(kPageSize, MAP_SHARED, -1);
  start_tracer();
  start_thread(count_signals, NULL);
  wait_until_writer_blocks();
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) return *shared_count == 1 ? 0 : 1;
  expect_clones_succeed(cluster);

  const ff_fork_attributes attributes = {.flags = FF_FORK_CALLING_THREAD,
                                         .fork_function = fork_after_write};
  EXPECT(ff_fork_with_attributes(&options, &attributes, &cluster) == -ENOTSUP);
  EXPECT(strstr(ff_get_last_error(), "is traced by") != NULL);
}
