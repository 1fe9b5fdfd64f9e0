#!/bin/bash
# Defect: when its daemon is killed, a clone's read of a served file can return an error before SIGKILL reaches the clone.
# Expected: the clone blocks or ends. It is a race, so the script repeats it. In the control, `flockfork kill` ends the clone.
. "$(dirname "$0")/../setup.sh" --hosts 2 --set standby=false
cat >guest.c <<'C'
#include <fcntl.h>
#include <flockfork.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static char bytes[1 << 20];
int main(void) {
  const int fd = open("input", O_RDONLY);
  ff_cluster* cluster;
  unlink("input");
  const int member_id = ff_fork(&(ff_fork_options){.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000}, &cluster);
  if (member_id <= 0) return member_id < 0 || puts(ff_get_fork_id(cluster)) < 0;
  mkdir("started", 0755);
  while (pread(fd, bytes, sizeof bytes, 0) >= 0) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
  return mkdir("read_error", 0755);
}
C
cc guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
for _ in {1..5}; do
  head -c 80M /dev/urandom >input && sleep 1
  fork_id=$(timeout 120 flockfork run -- ./guest) || exit 2
  timeout 60 sh -c 'until rmdir started 2>/dev/null; do sleep 0.1; done; sleep 0.5' || exit 2
  [ -n "$CONTROL" ] || flockfork local fault host1 kill-daemon || exit 2
  [ -n "$CONTROL" ] || flockfork local fault host1 restart || exit 2
  flockfork kill "$fork_id" || exit 2
  [ ! -d read_error ] || break
done
check_equal "reads that returned an error" 0 "$(find . -maxdepth 1 -name read_error | wc -l)"
exit "$exit_status"
