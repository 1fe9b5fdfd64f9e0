#!/bin/bash
# Defect: a one-shot timerfd expires just before the capture lists it, and its interrupt is over 2 ms late. The clone gets a
#   disarmed timer with a count of 0, so a read blocks forever.
# Expected: each timer fires once. CONTROL=1 makes the timers expire after the pause.
# Symptom: lost timers: expected 0, actual [1-9]
# Race: the timer's processor must not run for 2 ms, as when a hypervisor has descheduled it.
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest <<'C'
#include <poll.h>
#include <sys/timerfd.h>
enum { kTimerCount = 200 };
int main(void) {
  struct pollfd timers[kTimerCount];
  for (int index = 0; index < kTimerCount; ++index) timers[index] = (struct pollfd){timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
  int lost_count = 0;
  for (const time_t deadline = time(NULL) + 5; lost_count == 0 && time(NULL) < deadline;) {
    for (int index = 0; index < kTimerCount; ++index) {
      const struct itimerspec setting = {.it_value = {getenv("CONTROL") ? 2 : 0, (index + 1) * 200000}};
      if (timerfd_settime(timers[index].fd, 0, &setting, NULL) != 0) return 2;
    }
    ff_cluster* cluster;
    if (fork_or_exit(1, 0, &cluster) > 0) {
      for (int index = 0; index < kTimerCount; ++index) lost_count += poll(&timers[index], 1, lost_count > 0 ? 0 : 10000) == 0;
      commit_and_exit(cluster, &lost_count, sizeof lost_count);
    }
    read_result_or_exit(cluster, 1, &lost_count, sizeof lost_count);
    ff_close_cluster(cluster);
  }
  printf("lost timers: expected 0, actual %d\n", lost_count);
  return lost_count != 0;
}
C
run_guest
