#!/bin/bash
# Defect: a repeat fork takes over the backing file of a host's idle image. If the rest of that image, such as
#   shared memory, is 15/16 of it, the host later reopens it without a file, and cannot run a restarted clone of the
#   earlier fork.
# Expected: the clone restarts on the free host.
# CONTROL=1 leaves out the second fork.
. "$(dirname "$0")/../setup.sh" --hosts 3 --set restart_timeout_seconds=25 --set standby=false
. "$helper_directory/guests.sh"
build_guest <<'EOF'
#include <fcntl.h>
#include <sys/mman.h>
static const size_t kSharedBytes = 340 << 20, kPrivateBytes = 17 << 20;
static int count_wrong_pages(const char* memory, size_t size, char expected) {
  int wrong_count = 0;
  for (size_t offset = 0; offset < size; offset += 4096) wrong_count += memory[offset] != expected;
  return wrong_count;
}
int main(int argument_count, char** arguments) {
  char* shared = memset(mmap(NULL, kSharedBytes, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 1, kSharedBytes);
  char* private = memset(malloc(kPrivateBytes), 2, kPrivateBytes);
  char byte;
  int fd = open("input.txt", O_RDONLY);
  unlink("input.txt");  // Clones read it from the image, as any file of an unshared file system.
  ff_cluster *first, *second = NULL;
  ff_member member;
  int id = ff_fork(&(ff_fork_options){.clone_count = 2, .timeout_ms = 30000}, &first);
  if (id < 0) return puts(ff_get_last_error()), 2;
  if (id > 0) {
    ff_get_member(first, id, &member);
    if (strcmp(member.host_name, "host2") == 0) pause();
    int wrong_count = (read(fd, &byte, 1) != 1) + count_wrong_pages(shared, kSharedBytes, 1) + count_wrong_pages(private, kPrivateBytes, 2);
    commit_and_exit(first, &wrong_count, sizeof wrong_count);
  }
  ff_get_member(first, 1, &member);
  int short_id = strcmp(member.host_name, "host1") == 0 ? 1 : 2, wrong_count;
  while (ff_get_member(first, short_id, &member) == 0 && member.state == FF_MEMBER_RUNNING) usleep(100000);
  sleep(3);
  if (atoi(arguments[1]) == 0) {
    memset(shared, 3, kSharedBytes);
    id = ff_fork_with_attributes(&(ff_fork_options){.clone_count = 1, .timeout_ms = 30000}, &(ff_fork_attributes){.clone_hosts = "host1"}, &second);
    if (id < 0) return puts(ff_get_last_error()), 2;
    if (id > 0) pause();
  }
  if (system("flockfork local fault host2 kill") != 0) return 2;
  int success_count = ff_join_clones(first, 70000);
  ff_get_member(first, 3 - short_id, &member);
  printf("success_count=%d attempt=%u host=%s reason=%s\n", success_count, member.attempt, member.host_name, member.failure_reason);
  if (success_count != 2) return 1;
  read_result_or_exit(first, 3 - short_id, &wrong_count, sizeof wrong_count);
  return wrong_count != 0;
}
EOF
echo text >input.txt
timeout 110 flockfork run -- ./guest "${CONTROL:-0}"
status=$?
grep -h -i 'failed' "$FLOCKFORK_POOL"/host[01]/log | tail -n 3
exit $((status > 1 ? 2 : status))
