#!/bin/bash
# Defect: in a nested clone, MADV_DONTNEED on a private file mapping brings back the parent's write.
# Expected: the file's byte, or a failed attempt. The control does not write.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >guest.c <<'C'
#include "state.h"
int main(void) {
  write_pattern_file("input", kPageSize, 1);
  char* memory = map_memory(kPageSize, MAP_PRIVATE, open("input", O_RDONLY));
  if (!getenv("CONTROL")) memory[0] = 0;
  ff_cluster* cluster;
  if (fork_clones(1, &cluster) > 0) {
    if (fork_clones(1, &cluster) > 0) _exit(madvise(memory, kPageSize, MADV_DONTNEED) || memory[0] != 0);
    _exit(ff_join_clones(cluster, -1));  /* The nested clone succeeds only with the wrong byte. */
  }
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
