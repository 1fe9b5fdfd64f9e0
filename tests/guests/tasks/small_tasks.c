/* Fills eight task queues with tasks of 8 bytes, until each refuses further ones. */
#include "expect.h"

int main(void) {
  for (int queue_index = 0; queue_index < 8; ++queue_index) {
    ff_task_queue_address address;
    ff_cluster* queue = NULL;
    EXPECT(ff_open_task_queue(&(ff_task_queue_options){0}, &address, &queue) == 0);
    uint64_t task_count = 0;
    while (ff_submit_task(queue, &task_count, sizeof task_count, task_count < 1000 ? 60000 : 200) >=
           0)
      ++task_count;
    EXPECT(task_count >= 1000);
  }
  return 0;
}
