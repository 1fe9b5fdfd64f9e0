/* A child stops the daemon while that has paused a thread of the parent. ff_fork times out, and the
 * thread continues. The arguments are the daemon's PID, and "all_threads" or "calling_thread". */
#include <sys/prctl.h>

#include "state.h"

enum { kSharedSize = 64 * kMebibyte }; /* Its copy lengthens the pause. */
enum { kMaxForkCount = 50 };
static atomic_int counter_tid;
static atomic_long iteration_count;

static void* count_iterations(void* argument) {
  counter_tid = gettid();
  while (usleep(1000) == 0) ++iteration_count;
  return argument;
}

static bool has_state(pid_t tid, const char* state) {
  char path[64];
  char text[1024];
  snprintf(path, sizeof path, "/proc/%d/stat", tid);
  read_text_file(path, text, sizeof text);
  return strstr(text, state) != NULL;
}

static void stop_daemon_during_pause(pid_t daemon_pid) {
  do {
    EXPECT(kill(daemon_pid, SIGCONT) == 0);
    while (!has_state(counter_tid, ") t ")) usleep(100);
    EXPECT(kill(daemon_pid, SIGSTOP) == 0);
    while (!has_state(daemon_pid, ") T ")) usleep(100);
  } while (!has_state(counter_tid, ") t "));
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 3);
  const pid_t daemon_pid = atoi(arguments[1]);
  const uint32_t flags = strcmp(arguments[2], "calling_thread") == 0 ? FF_FORK_CALLING_THREAD : 0;
  volatile char* is_daemon_running =
      memset(map_memory(kSharedSize, MAP_SHARED, -1), 1, kSharedSize);
  start_thread(count_iterations, NULL);
  wait_until_thread_sleeps(&counter_tid);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    stop_daemon_during_pause(daemon_pid);
    *is_daemon_running = 0;
    sleep(60);
    return kill(getppid(), SIGKILL);
  }
  int result = 0;
  for (int fork_count = 0; *is_daemon_running; ++fork_count) {
    EXPECT(fork_count < kMaxForkCount);
    ff_cluster* cluster = NULL;
    result = ff_fork_with_flags(&(ff_fork_options){.clone_count = 1, .timeout_ms = 3000}, flags,
                                &cluster);
    if (result > 0) _exit(0);
  }
  EXPECT(result == -ETIMEDOUT);
  for (const long count = iteration_count; iteration_count == count;) usleep(1000);
  EXPECT(has_state(daemon_pid, ") T ") && kill(daemon_pid, SIGCONT) == 0);
}
