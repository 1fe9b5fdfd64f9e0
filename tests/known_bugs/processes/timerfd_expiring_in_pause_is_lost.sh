#!/bin/bash
# Defect: a one-shot timerfd expires just as the capture reads it. The clone gets a disarmed timer with a count
#   of 0, so a read blocks forever. The many timers only make that instant likely.
# Expected: a timer that expires during the pause fires once.
# CONTROL=1 makes the timers expire after the pause.
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest <<'EOF'
#include <poll.h>
#include <sys/timerfd.h>
enum { TIMER_COUNT = 900 };
int main(int argument_count, char** arguments) {
  int fds[TIMER_COUNT], fork_count = 0;
  for (int index = 0; index < TIMER_COUNT; ++index)
    if ((fds[index] = timerfd_create(CLOCK_MONOTONIC, 0)) < 0) return 2;
  for (time_t deadline = time(NULL) + 45; time(NULL) < deadline;) {
    for (long index = 0; index < TIMER_COUNT; ++index)  // In the opposite order of the capture.
      timerfd_settime(fds[index], 0, &(struct itimerspec){.it_value = {atoi(arguments[1]) * 2, (TIMER_COUNT - index) * 100000}}, NULL);
    ff_cluster* cluster;
    int id = fork_or_exit(1, 0, &cluster), wrong_counts[2] = {0};  // Lost and repeated expirations.
    usleep(20000);
    for (int index = 0; index < TIMER_COUNT; ++index) {
      uint64_t count = 0;
      if (poll(&(struct pollfd){fds[index], POLLIN}, 1, 4000) == 1) read(fds[index], &count, sizeof count);
      wrong_counts[0] += count == 0, wrong_counts[1] += count > 1;
    }
    if (id > 0) commit_and_exit(cluster, wrong_counts, sizeof wrong_counts);
    if (wrong_counts[0] || wrong_counts[1]) return 2;
    read_result_or_exit(cluster, 1, wrong_counts, sizeof wrong_counts);
    ff_close_cluster(cluster);
    ++fork_count;
    if (wrong_counts[0] || wrong_counts[1])
      return printf("fork %d: lost_count=%d repeated_count=%d\n", fork_count, wrong_counts[0], wrong_counts[1]), 1;
  }
  return 0;
}
EOF
run_guest "${CONTROL:-0}"
