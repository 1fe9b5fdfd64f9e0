/* Calls that do not wait for another member are no cancellation points. */
#include "state.h"

static void* kill_clones(void* cluster) {
  ff_member member;
  EXPECT(pthread_cancel(pthread_self()) == 0);
  EXPECT(ff_get_member(cluster, 1, &member) == 0 && ff_kill_clones(cluster) == 0);
  EXPECT(ff_read_result(cluster, 1, 0, &member, sizeof member) < 0);
  return NULL;
}

int main(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) > 0) pause();
  void* result = NULL;
  EXPECT(pthread_join(start_thread(kill_clones, cluster), &result) == 0 && result == NULL);
}
