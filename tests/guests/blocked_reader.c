/* Usage: blocked_reader STATE_FILE CLONE_COUNT clone|child|unmapping_clone
 *
 * Each clone, or its fork(2) child, reads an unfetched page once the test sets byte 0 of
 * STATE_FILE, and reports in the byte at its clone ID. The file is mapped shared, so a report needs
 * no system call and outlives a process that is killed right afterwards. */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "expect.h"

enum { kIsReady = 'r', kReadData = 'd', kReadZero = 'z' };
enum { kMemoryBytes = 16 << 20, kStateBytes = 4096 };

static __attribute__((noinline)) void read_when_started(const volatile char* is_started,
                                                        const volatile char* source,
                                                        volatile char* report) {
  *report = kIsReady;
  do {
    usleep(1000);
  } while (!*is_started);
  *report = *source == 0 ? kReadZero : kReadData;
}

/* Tries to remove the mapping that holds the clone's userfaultfds. */
static void unmap_reference_ring(void) {
  FILE* maps = fopen("/proc/self/maps", "r");
  EXPECT(maps != NULL);
  void* address = NULL;
  for (char line[4096]; fgets(line, sizeof line, maps) != NULL;) {
    if (strstr(line, "[io_uring]") != NULL) EXPECT(sscanf(line, "%p", &address) == 1);
  }
  EXPECT(fclose(maps) == 0 && address != NULL);
  munmap(address, 1);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 4);
  char* memory = malloc(kMemoryBytes);
  EXPECT(memory != NULL);
  memset(memory, 1, kMemoryBytes);

  ff_cluster* cluster = NULL;
  const int member_id = fork_clones(atoi(arguments[2]), &cluster);
  if (member_id == 0) {
    puts(ff_get_fork_id(cluster));
    fflush(stdout);
    return ff_join_clones(cluster, -1) < 0;
  }

  char* state =
      mmap(NULL, kStateBytes, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  EXPECT(state != MAP_FAILED);
  if (strcmp(arguments[3], "unmapping_clone") == 0) unmap_reference_ring();
  if (strcmp(arguments[3], "child") == 0 && fork() != 0) return wait(NULL) < 0;
  /* A first call fetches the code and the stack, so that the second blocks only on `memory`. */
  char scratch = 1;
  read_when_started(&scratch, &scratch, &scratch);
  read_when_started(&state[0], &memory[kMemoryBytes / 2], &state[member_id]);
  return 0;
}
