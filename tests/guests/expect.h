/* Checks for guest programs. A failure ends the process, and with it the test. */
#pragma once

#include <flockfork.h>
#include <stdio.h>
#include <unistd.h>

#define EXPECT(condition)                                                                      \
  do {                                                                                         \
    if (!(condition)) {                                                                        \
      fprintf(stderr, "%s:%d: expected %s (last error: %s)\n", __FILE__, __LINE__, #condition, \
              ff_get_last_error());                                                            \
      _exit(1);                                                                                \
    }                                                                                          \
  } while (0)

/* Forks without restarts, which would hide a failure. The timeout allows for a loaded machine. */
static inline int fork_clones(uint32_t clone_count, ff_cluster** cluster) {
  const ff_fork_options options = {
      .clone_count = clone_count, .max_attempts = 1, .timeout_ms = 60000};
  const int member_id = ff_fork(&options, cluster);
  EXPECT(member_id >= 0);
  return member_id;
}

/* Prints the fork ID first, so that the test can fetch the clones' logs. */
static inline void expect_clones_succeed(ff_cluster* cluster) {
  printf("%s\n", ff_get_fork_id(cluster));
  fflush(stdout);
  EXPECT(ff_join_clones(cluster, -1) == ff_get_clone_ids(cluster, NULL, 0));
}
