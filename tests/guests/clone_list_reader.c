/* Makes an elastic fork of one clone, and prints ff_get_clone_ids after each character of input. */
#include "expect.h"

int main(void) {
  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 60000};
  const int member_id = ff_fork_with_flags(&options, FF_FORK_ELASTIC, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) return pause();
  while (getchar() != EOF) {
    printf("%d\n", ff_get_clone_ids(cluster, NULL, 0));
    fflush(stdout);
  }
  return 0;
}
