#!/bin/bash
# Defect: with FF_FORK_CALLING_THREAD, a file offset that another thread advances is later than the clone's memory.
# Expected: both are of one instant. The control has no other thread.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include "state.h"
static atomic_int step_count;
static int fd;
static void* advance_offset(void* argument) {
  for (; usleep(100) == 0; ++step_count) lseek(fd, 1, SEEK_CUR);
  return argument;
}
int main(void) {
  fd = open("input", O_RDONLY | O_CREAT, 0644);
  if (!getenv("CONTROL")) start_thread(advance_offset, NULL);
  ff_cluster* cluster;
  const int id = ff_fork_with_flags(&(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 120000}, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(id >= 0);
  if (id > 0) _exit(lseek(fd, 0, SEEK_CUR) > step_count + 1);
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
