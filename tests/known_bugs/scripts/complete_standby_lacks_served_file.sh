#!/bin/bash
# Defect: a standby that `inspect` lists as a memory server lacks the unread part of a 300 MiB served file, so the clone fails after the loss of the parent's host.
# Expected: once a standby is complete, the fork survives the loss of the parent's host. The control uses 200 MiB.
. "$(dirname "$0")/../setup.sh" --hosts 3 --set source_timeout_seconds=10
cat >guest.c <<'C'
#include <fcntl.h>
#include <flockfork.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  static char buffer[1 << 20];
  ff_cluster* cluster;
  int fd = open("input", O_RDONLY);
  ssize_t size, total_size = 0, expected_size = lseek(fd, 0, SEEK_END);
  lseek(fd, 0, SEEK_SET);
  unlink("input");  // As on hosts without a shared file system, the clone cannot reopen the file.
  sleep(1);
  int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 120000}, &cluster);
  if (fd < 0 || id < 0) return 2;
  if (id == 0) return puts(ff_get_fork_id(cluster)) < 0;
  while (access("start_reading", F_OK) != 0) usleep(100000);
  while ((size = read(fd, buffer, sizeof buffer)) > 0) total_size += size;
  _exit(total_size != expected_size);
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
size_mib=300
[ -z "$CONTROL" ] || size_mib=200
seq 100000000 | head -c $((size_mib << 20)) >input
fork_id=$(timeout 240 flockfork run -- ./guest) || exit 2
timeout 240 sh -c "until flockfork inspect $fork_id | grep -q 'memory_servers.*,'; do sleep 0.5; done" && sleep 4 || exit 2
flockfork inspect "$fork_id" | grep 'memory_servers\|standby'
flockfork local fault host0 kill || exit 2
touch start_reading
flockfork wait "$fork_id" --timeout 90
check_equal "exit status of flockfork wait" 0 $?
flockfork inspect "$fork_id" | tail -3
exit "$exit_status"
