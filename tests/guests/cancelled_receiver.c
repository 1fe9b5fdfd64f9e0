/* After the parent's exit, clone 1 waits for a message. Clone 2 sends it after it has cancelled
 * many receives of its own. The parent prints the fork's ID. */
#include <pthread.h>

#include "expect.h"

static void* receive_message(void* cluster) {
  EXPECT(ff_receive_message(cluster, NULL, NULL, 0, -1) == 0);
  return NULL;
}

int main(void) {
  const ff_fork_options options = {.clone_count = 2, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork(&options, &cluster);
  if (member_id <= 0) return puts(ff_get_fork_id(cluster)) < 0;
  if (member_id == 1) return receive_message(cluster) != NULL;
  for (int index = 0; index < 25; ++index) {
    pthread_t thread;
    EXPECT(pthread_create(&thread, NULL, receive_message, cluster) == 0);
    usleep(20000);
    EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, NULL) == 0);
    usleep(180000);
  }
  return ff_send_message(cluster, 1, "", 0);
}
