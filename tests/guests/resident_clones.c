/* Forks two clones, and prints the fork ID once they have read every page of their image. Each
 * clone then commits a result when GATE_PATH exists.
 *
 * Usage: resident_clones GATE_PATH */
#include <flockfork.h>
#include <inttypes.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void populate_mappings(void) {
  FILE* maps = fopen("/proc/self/maps", "r");
  uintptr_t start = 0;
  uintptr_t end = 0;
  while (fscanf(maps, "%" SCNxPTR "-%" SCNxPTR "%*[^\n]", &start, &end) == 2) {
    madvise((void*)start, end - start, MADV_POPULATE_READ); /* Fails for unreadable mappings. */
  }
  fclose(maps);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const ff_fork_options options = {.clone_count = 2, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork(&options, &cluster);
  if (member_id < 0) return 1;
  if (member_id > 0) populate_mappings();
  if (ff_wait_barrier(cluster, -1) != 0) return 1;
  if (member_id == 0) {
    puts(ff_get_fork_id(cluster));
    fflush(stdout);
  }
  while (access(arguments[1], F_OK) != 0) usleep(10000);
  return member_id > 0 && ff_commit_result(cluster, "finished", 8) != 0;
}
