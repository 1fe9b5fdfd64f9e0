#!/bin/bash
# Defect: another process sets and clears two flags in shared memory, and a clone gets a combination that never existed.
# Expected: the second flag is set only while the first is, or a refusal. The control has no writer.
# Symptom: torn copies: expected 0, actual 1
# Race: the writer must change the flags between two reads of the copy.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include <sys/prctl.h>
#include "state.h"
int main(void) {
  volatile char* first_flag = map_memory(kMebibyte, MAP_SHARED, -1);
  volatile char* second_flag = first_flag + kMebibyte - 1;
  if (!getenv("CONTROL") && fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (true) *first_flag = 1, *second_flag = 1, getppid(), *second_flag = 0, *first_flag = 0, getppid();
  }
  bool is_torn = false;
  for (const time_t deadline = time(NULL) + 15; !is_torn && time(NULL) < deadline;) {
    ff_cluster* cluster;
    const int id = ff_fork(&(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000}, &cluster);
    if (id > 0) _exit(*second_flag <= *first_flag);
    if (id == -ENOTSUP) continue;
    EXPECT(id == 0);
    is_torn = ff_join_clones(cluster, -1) == 1;
    ff_close_cluster(cluster);
  }
  printf("%d\n", is_torn);
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "torn copies" 0 "$actual"
exit "$exit_status"
