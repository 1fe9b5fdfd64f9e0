#!/bin/bash
# Defect: a clone fails when it reads the part that mremap has added to an inherited file mapping.
# Expected: it reads the file's bytes. The control grows the mapping before the fork.
# Symptom: succeeded clones: expected 1, actual 0
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#define _GNU_SOURCE
#include <fcntl.h>
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  size_t size_bytes = getenv("CONTROL") ? 8192 : 4096;
  char* memory = mmap(NULL, size_bytes, PROT_READ, MAP_PRIVATE, open("input", O_RDONLY), 0);
  ff_cluster* cluster;
  int id = ff_fork(&(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 120000}, &cluster);
  if (id < 0) return 2;
  if (id > 0) _exit(((char*)mremap(memory, size_bytes, 8192, MREMAP_MAYMOVE))[4096] != 'y');
  printf("%d\n", ff_join_clones(cluster, -1));
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
yes | head -c 8192 >input
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "succeeded clones" 1 "$actual"
exit "$exit_status"
