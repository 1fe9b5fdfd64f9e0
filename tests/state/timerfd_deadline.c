/* A timerfd does not expire before its deadline, however long the copies of the pause take. */
#include <sys/timerfd.h>

#include "state.h"

enum { kSize = 128 * kMebibyte };
static int timer_fd;
static struct timespec deadline;

static void verify(bool is_clone) {
  (void)is_clone;
  struct itimerspec setting;
  struct timespec now;
  EXPECT(timerfd_gettime(timer_fd, &setting) == 0 && clock_gettime(CLOCK_MONOTONIC, &now) == 0);
  EXPECT((now.tv_sec + setting.it_value.tv_sec - deadline.tv_sec) * 1000000000 + now.tv_nsec +
             setting.it_value.tv_nsec >=
         deadline.tv_nsec);
}

int main(void) {
  /* Each mapping is copied by one thread. */
  for (int index = 0; index < 32; ++index)
    memset(map_memory(kSize / 32, MAP_SHARED, -1), 1, kSize / 32);
  EXPECT(clock_gettime(CLOCK_MONOTONIC, &deadline) == 0);
  deadline.tv_sec += 3600;
  timer_fd = timerfd_create(CLOCK_MONOTONIC, 0);
  EXPECT(timerfd_settime(timer_fd, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = deadline},
                         NULL) == 0);
  fork_and_verify(verify);
}
