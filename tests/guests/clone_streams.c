/* Forks one clone whose standard output is its result, and prints that result or the error of
 * ff_fork. argv[1] selects what the clone does with its streams. */
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "expect.h"

enum { kDuplicateFd = 9, kUserId = 65534 };
static const ff_fork_options kOptions = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};

static void expect_unreadable_input(void) {
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == -1 && errno == EBADF);
  EXPECT(open("/dev/stdin", O_RDONLY) == -1);
}

static void run_clone(const char* mode) {
  int output_fd = STDOUT_FILENO;
  if (strcmp(mode, "open_output") == 0) {
    output_fd = open("/dev/stdout", O_WRONLY);
    EXPECT(open("/dev/stderr", O_WRONLY) >= 0);
  } else if (strcmp(mode, "open_input") == 0) {
    ff_cluster* cluster = NULL;
    const int id = ff_fork(&kOptions, &cluster);
    expect_unreadable_input();
    if (id > 0) _exit(0);
    EXPECT(id == 0 && ff_join_clones(cluster, -1) == 1);
  } else {
    EXPECT(dprintf(kDuplicateFd, "log") > 0);
  }
  _exit(dprintf(output_fd, "result") < 0);
}

int main(int argc, char** argv) {
  EXPECT(argc == 2);
  if (strcmp(argv[1], "duplicate") == 0) EXPECT(dup2(STDERR_FILENO, kDuplicateFd) >= 0);
  if (strcmp(argv[1], "open_output") == 0)
    EXPECT(setgid(kUserId) == 0 && setuid(kUserId) == 0 && prctl(PR_SET_DUMPABLE, 1) == 0);
  const bool captures_output = strcmp(argv[1], "pipe") == 0 || strcmp(argv[1], "socket") == 0;
  if (captures_output) {
    int fds[2];
    EXPECT((argv[1][0] == 'p' ? pipe(fds) : socketpair(AF_UNIX, SOCK_STREAM, 0, fds)) == 0);
    EXPECT(dup2(fds[1], STDOUT_FILENO) >= 0);
  }
  const bool closes_output = strcmp(argv[1], "closed") == 0;
  const bool reopens_output = strcmp(argv[1], "reopened") == 0;
  if (closes_output) EXPECT(close(STDOUT_FILENO) == 0);
  if (reopens_output) EXPECT(open("/dev/stdout", O_WRONLY) >= 0);
  ff_cluster* cluster = NULL;
  const int id = ff_fork_with_flags(&kOptions, FF_FORK_STDOUT_IS_RESULT, &cluster);
  if ((captures_output || closes_output || reopens_output) && id <= 0)
    return fprintf(stderr, "%d %s", id, ff_get_last_error()) < 0;
  if (id < 0) return printf("%d %s", id, ff_get_last_error()) < 0;
  if (id > 0) run_clone(argv[1]);
  char result[16] = "";
  EXPECT(ff_join_clones(cluster, -1) == 1);
  EXPECT(ff_read_result(cluster, 1, 0, result, sizeof result - 1) >= 0);
  return printf("%s", result) < 0;
}
