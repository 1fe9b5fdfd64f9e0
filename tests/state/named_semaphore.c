/* With FF_FORK_CALLING_THREAD and FF_FORK_DETACH_DESCRIPTORS, a named semaphore does not make the
 * daemon stop the parent's other threads. */
#include <semaphore.h>
#include <sys/syscall.h>

#include "state.h"

static atomic_int waiter_tid;

static void* wait_for_signal(void* argument) {
  waiter_tid = gettid();
  return pause() == 0 ? argument : NULL;
}

/* Waits until the other thread has blocked, and returns how often it has done so. */
static long read_switch_count(void) {
  static const char kField[] = "\nvoluntary_ctxt_switches:";
  char path[64];
  char text[8192] = "";
  while (waiter_tid == 0) sched_yield();
  snprintf(path, sizeof path, "/proc/self/task/%d/syscall", waiter_tid);
  while (strtol(text, NULL, 10) != SYS_pause) read_text_file(path, text, sizeof text);
  snprintf(path, sizeof path, "/proc/self/task/%d/status", waiter_tid);
  read_text_file(path, text, sizeof text);
  const char* field = strstr(text, kField);
  EXPECT(field != NULL);
  return strtol(field + strlen(kField), NULL, 10);
}

int main(void) {
  char name[64];
  snprintf(name, sizeof name, "/flockfork-test-%d", getpid());
  sem_t* semaphore = sem_open(name, O_CREAT, 0600, 1);
  EXPECT(semaphore != SEM_FAILED && sem_unlink(name) == 0);
  start_thread(wait_for_signal, NULL);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const long switch_count = read_switch_count();
  ff_cluster* cluster = NULL;
  const int member_id =
      ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS, &cluster);
  EXPECT(member_id >= 0 && sem_trywait(semaphore) == 0);
  if (member_id > 0) return 0;
  EXPECT(read_switch_count() == switch_count);
  expect_clones_succeed(cluster);
}
