#!/bin/bash
# Defect: SIGKILL does not end the daemon of a paused host while it hashes a clone's served file for
# a nested fork, because the stopped init process keeps /dev/fuse open. The daemon cannot restart.
# Expected: the daemon exits. The control leaves the pause out. A round has the defect only by chance.
# Symptom: expected 0, actual 124
# Race: the daemon must be killed during a read.
. "$(dirname "$0")/../setup.sh" --hosts 4 --link-mbit 50 --set transport.prefetch=false --set source_timeout_seconds=3
cat >guest.c <<'C'
#define _GNU_SOURCE
#include <fcntl.h>
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { kFileBytes = 64 << 20 };
int main(void) {
  const int fd = open("input", O_RDONLY);
  unlink("input");
  ff_fork_options options = {.clone_count = 2, .max_attempts = 1, .timeout_ms = 15000};
  ff_cluster* cluster;
  const int id = ff_fork_with_flags(&options, FF_FORK_NO_STANDBY, &cluster);
  if (id <= 0) return fputs(ff_get_last_error(), stderr), close(creat("ready", 0600)), id == 0 && ff_join_clones(cluster, 20000) < 0;
  for (int index = 0; index < 3; ++index) {
    if (fork() != 0) continue;
    const volatile char* bytes = mmap(NULL, kFileBytes, PROT_READ, MAP_PRIVATE, fd, 0);
    static char page[4096] __attribute__((aligned(4096)));
    char path[64];
    sprintf(path, "/proc/self/fd/%d", fd);
    const int read_fd = index == 1 ? open(path, O_RDONLY | O_DIRECT) : fd;
    for (srand(getpid());; usleep(2000)) {
      if (index == 0) page[0] = bytes[rand() % kFileBytes];
      else pread(read_fd, page, 4096, rand() % kFileBytes & ~4095);
    }
  }
  options.clone_count = 1;
  for (int nested_id; (nested_id = ff_fork_with_flags(&options, FF_FORK_NO_STANDBY, &cluster)) <= 0;) {
    if (nested_id == 0) ff_join_clones(cluster, -1), ff_close_cluster(cluster);
  }
  _exit(0);
}
C
cc -w guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
hosts=host1,host2,host3
for round in $(seq "${ROUND_COUNT:-8}"); do
  daemon_pids=$(flockfork local status --json | python3 -c 'import json, sys; print(*[row["pid"] for row in json.load(sys.stdin) if row["host"] in sys.argv[1]])' $hosts)
  rm -f ready && python3 -c 'open("input", "wb").writelines((page + 1).to_bytes(4096, "little") for page in range(16384))'
  flockfork run -- ./guest </dev/null &
  disown
  timeout 30 sh -c 'until [ -e ready ]; do sleep 0.02; done' || exit 2
  sleep 0.$((RANDOM % 5 + 2))
  flockfork local fault host0 isolate && sleep 0.4
  [ "${CONTROL:-0}" = 1 ] || flockfork local fault $hosts pause
  xargs kill -9 <<<"$daemon_pids"
  sleep 1.5
  if for pid in $daemon_pids; do cat /proc/"$pid"/task/*/wchan; done 2>/dev/null | grep -q request_wait_answer; then
    echo "round $round: a killed daemon waits in request_wait_answer"
    timeout 20 flockfork local fault $hosts restart
    check_equal "exit status of restart (124 is a timeout after 20 s)" 0 $?
    exit_status=1
    flockfork local fault $hosts resume
    break
  fi
  flockfork local fault $hosts kill && flockfork local fault host0 heal && flockfork local fault $hosts restart || exit 2
done
exit "$exit_status"
