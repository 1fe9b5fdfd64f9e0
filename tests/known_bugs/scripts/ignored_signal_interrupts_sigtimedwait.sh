#!/bin/bash
# Defect: in a clone, an ignored signal for the process makes sigtimedwait fail with EINTR.
# Expected: the call times out, as in the parent. The control sends no signal.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include "state.h"
int main(void) {
  signal(SIGALRM, SIG_IGN);
  ff_cluster* cluster;
  if (fork_clones(1, &cluster) > 0) {
    if (!getenv("CONTROL")) ualarm(10000, 10000);
    sigtimedwait(&(sigset_t){0}, NULL, &(struct timespec){.tv_sec = 1});
    _exit(errno == EINTR);
  }
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
