/* With FF_FORK_CALLING_THREAD and FF_FORK_DETACH_DESCRIPTORS, a named semaphore does not make the
 * daemon trace the parent. */
#include <semaphore.h>

#include "state.h"

static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static pid_t fork_without_tracer(void) {
  char text[4096];
  read_text_file("/proc/self/status", text, sizeof text);
  EXPECT(strstr(text, "TracerPid:\t0\n") != NULL);
  return fork();
}

int main(void) {
  char name[64];
  snprintf(name, sizeof name, "/flockfork-test-%d", getpid());
  sem_t* semaphore = sem_open(name, O_CREAT, 0600, 1);
  EXPECT(semaphore != SEM_FAILED && sem_unlink(name) == 0);
  EXPECT(open("input", O_RDONLY | O_CREAT, 0644) >= 0); /* Nor does an open file. */
  start_thread(wait_for_signal, NULL);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {
      .flags = FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS,
      .fork_function = fork_without_tracer};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0 && sem_trywait(semaphore) == 0);
  if (member_id == 0) expect_clones_succeed(cluster);
}
