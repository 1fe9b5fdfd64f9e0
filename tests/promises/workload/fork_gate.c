/* Preloaded into a parent. Before its first fork it creates the directory BEFORE_FORK_GATE, and
 * waits until that is removed. After the fork it does the same with AFTER_FORK_GATE. */
#include <dlfcn.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#include "flockfork.h"

static void WaitAtGate(const char* variable) {
  const char* path = getenv(variable);
  if (path == NULL) return;
  if (mkdir(path, 0755) != 0) abort();
  while (access(path, F_OK) == 0) usleep(20000);
}

__attribute__((visibility("default"))) int ff_fork_with_attributes(
    const ff_fork_options* options, const ff_fork_attributes* attributes, ff_cluster** cluster) {
  static int call_count;
  /* The capture by `flockfork serve` has no task queue, and starts no fork. */
  const bool is_first = attributes->task_queue != NULL && ++call_count == 1;
  __typeof__(ff_fork_with_attributes)* fork_clones = NULL;
  *(void**)&fork_clones = dlsym(RTLD_NEXT, "ff_fork_with_attributes");
  if (fork_clones == NULL) abort();
  if (is_first) WaitAtGate("BEFORE_FORK_GATE");
  const int result = fork_clones(options, attributes, cluster);
  if (is_first && result == 0) WaitAtGate("AFTER_FORK_GATE");
  return result;
}
