#!/bin/bash
# Defect: in a clone, MADV_REMOVE fails with EPERM on shared memory of which over 64 MiB are not resident.
# Expected: it succeeds, as in the parent. The control has 1 MiB.
# Symptom: succeeded clones: expected 1, actual 0
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >guest.c <<'C'
#include "state.h"
int main(void) {
  const size_t size_bytes = (getenv("CONTROL") ? 1 : 256) * kMebibyte;
  char* memory = memset(map_memory(size_bytes, MAP_SHARED, -1), 1, kMebibyte);
  ff_cluster* cluster;
  if (fork_clones(1, &cluster) > 0) _exit(madvise(memory, size_bytes, MADV_REMOVE) != 0);
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
