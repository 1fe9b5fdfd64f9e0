#!/bin/bash
# Defect: `flockfork remove OUTER` exits 0 if the killed clone's host needs over 5 s to fetch the image for a nested fork.
# The memory server then leaves, and the nested clone fails with "page source lost".
# Expected (docs/commands.md#kill-and-remove): `remove` fails, and the nested clone succeeds. CONTROL=1 uses `kill`.
# Symptom: page source lost
# Race: the removal must overlap the fetch.
. "$(dirname "$0")/../setup.sh" --hosts 4 --link-mbit 20 --set source_timeout_seconds=10
cat >guest.c <<'C'
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
enum { kSize = 48 << 20 };
int main(void) {
  volatile char* bytes = malloc(kSize);
  for (int offset = 0; offset < kSize; offset += 256) if (getrandom((char*)bytes + offset, 256, 0) != 256) return 2;
  ff_cluster *outer, *nested;
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 30000};
  int id = ff_fork_with_attributes(&options, &(ff_fork_attributes){.flags = FF_FORK_NO_STANDBY, .clone_hosts = "host[1-3]"}, &outer);
  if (id < 0) return 2;
  if (id == 0) return puts(ff_get_fork_id(outer)), fflush(stdout), ff_join_clones(outer, -1) != 1;
  id = ff_fork_with_attributes(&options, &(ff_fork_attributes){.flags = FF_FORK_NO_STANDBY}, &nested);
  if (id < 0) _exit(1);
  if (id == 0) {
    FILE* id_file = fopen("nested_id", "w");
    fputs(ff_get_fork_id(nested), id_file), fclose(id_file);
    _exit(ff_join_clones(nested, -1) != 1);
  }
  while (access("finish", F_OK) != 0) usleep(100000);
  for (int offset = 0; offset < kSize; offset += 4096) (void)bytes[offset];
  _exit(0);
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
flockfork run -- ./guest >outer_id &
timeout 60 sh -c 'until [ -s nested_id ]; do sleep 0.1; done' || exit 2
command=remove
[ -z "$CONTROL" ] || command='kill'
flockfork $command "$(cat outer_id)"
echo "$command: status $?"
touch finish
flockfork wait "$(cat nested_id)" --timeout 120
check_equal "exit status of wait for the nested fork" 0 $?
flockfork inspect "$(cat nested_id)" --json | grep -o '"failure_reason": *"[^"]\+"'
exit "$exit_status"
