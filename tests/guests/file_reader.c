/* Usage: file_reader STATE_FILE clone|child
 *
 * The clone, or its fork(2) child, reads an unfetched page of a served file once the test sets
 * byte 0 of STATE_FILE, and reports in byte 1. That file is mapped shared, so a report needs no
 * system call. */
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "expect.h"

enum { kIsReady = 'r', kReadData = 'd', kReadFailed = 'e' };
enum { kFileBytes = 16 << 20, kStateBytes = 4096 };

static __attribute__((noinline)) void read_when_started(const volatile char* is_started, int fd,
                                                        off_t offset, volatile char* report) {
  *report = kIsReady;
  do {
    usleep(1000);
  } while (!*is_started);
  char byte = 0;
  *report = pread(fd, &byte, 1, offset) == 1 && byte == 1 ? kReadData : kReadFailed;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 3);
  char path[4096];
  snprintf(path, sizeof path, "%s.input", arguments[1]);
  const int fd = open(path, O_RDONLY);
  EXPECT(fd >= 0 && unlink(path) == 0);

  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) return ff_join_clones(cluster, -1) < 0;

  char* state =
      mmap(NULL, kStateBytes, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  EXPECT(state != MAP_FAILED);
  if (strcmp(arguments[2], "child") == 0 && fork() != 0) return wait(NULL) < 0;
  /* A first call fetches the code and the stack, so that the second blocks only on the file. */
  char scratch = 1;
  read_when_started(&scratch, fd, 0, &scratch);
  read_when_started(&state[0], fd, kFileBytes / 2, &state[1]);
  return 0;
}
