#!/bin/bash
# Defect: the attempt fails at an access to a page of the program's data segment that the parent wrote and the clone discarded.
# Expected: the clone reads the file's byte. The control does not write.
# Symptom: succeeded clones: expected 1, actual 0
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#include "state.h"
static _Alignas(kPageSize) char memory[kPageSize] = {7};
int main(void) {
  if (!getenv("CONTROL")) memory[0] = 0;
  ff_cluster* cluster;
  if (fork_clones(1, &cluster) > 0) _exit(madvise(memory, kPageSize, MADV_DONTNEED) || memory[0] != 7);
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
