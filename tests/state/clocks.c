/* The parent's host seems to have been up for much longer than the clones' hosts. Clocks continue,
 * through the vDSO and through system calls. */
#include <sys/syscall.h>
#include <time.h>

#include "state.h"

static const clockid_t kClocks[] = {CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME,
                                    CLOCK_REALTIME};
enum { kClockCount = sizeof kClocks / sizeof kClocks[0] };
static struct timespec start_times[kClockCount];

static void expect_continuation(struct timespec start, struct timespec now) {
  const double seconds =
      (double)(now.tv_sec - start.tv_sec) + (double)(now.tv_nsec - start.tv_nsec) / 1e9;
  EXPECT(seconds >= 0 && seconds < 1000);
}

static void verify(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < kClockCount; ++index) {
    struct timespec now;
    EXPECT(clock_gettime(kClocks[index], &now) == 0);
    expect_continuation(start_times[index], now);
    EXPECT(syscall(SYS_clock_gettime, kClocks[index], &now) == 0);
    expect_continuation(start_times[index], now);
  }
  EXPECT(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &start_times[0], NULL) == 0);
}

static void fork_with_other_uptime(void) {
  for (int index = 0; index < kClockCount; ++index)
    clock_gettime(kClocks[index], &start_times[index]);
  EXPECT(start_times[0].tv_sec > 50000000);
  fork_and_verify(verify);
}

int main(void) {
  static const char kOffsets[] = "monotonic 50000000 0\nboottime 70000000 0\n";
  EXPECT(unshare(CLONE_NEWTIME) == 0);
  const int fd = open("/proc/self/timens_offsets", O_WRONLY);
  EXPECT(write(fd, kOffsets, strlen(kOffsets)) > 0 && close(fd) == 0);
  EXPECT(run_in_child(fork_with_other_uptime) == 0);
}
