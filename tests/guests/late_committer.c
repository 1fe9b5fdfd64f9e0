/* Usage: late_committer STATE_FILE
 *
 * The clone's first attempt commits once the test sets byte 0 of STATE_FILE, and reports in byte 1.
 * A later attempt commits after that report. The parent prints the result. */
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>

#include "expect.h"

enum { kIsReady = 'r', kCommitSucceeded = 's', kCommitFailed = 'e' };
enum { kStateBytes = 4096 };

static int commit_text(ff_cluster* cluster, const char* text) {
  return ff_commit_result(cluster, text, strlen(text));
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 3, .timeout_ms = 60000};
  const int member_id = ff_fork(&options, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) {
    char result[64] = "";
    EXPECT(ff_join_clones(cluster, -1) == 1);
    EXPECT(ff_read_result(cluster, 1, 0, result, sizeof result - 1) > 0);
    return puts(result) < 0;
  }

  volatile char* state =
      mmap(NULL, kStateBytes, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  EXPECT(state != MAP_FAILED);
  if (ff_get_attempt(cluster) > 1) {
    while (state[1] == kIsReady) usleep(1000);
    return commit_text(cluster, "later attempt") < 0;
  }
  EXPECT(mlockall(MCL_CURRENT) == 0); /* No page can be fetched without the daemon. */
  state[1] = kIsReady;
  while (!state[0]) usleep(1000);
  state[1] = commit_text(cluster, "first attempt") == 0 ? kCommitSucceeded : kCommitFailed;
  return 0;
}
