#!/bin/bash
# Defect: a clone reads a later write to an open file above 256 MiB whose server sets no timestamp.
# Expected: it reads the byte of the fork instant, or fails. The control does not write.
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.c <<'C'
#define FUSE_USE_VERSION 35
#include <fuse3/fuse.h>
#include <fuse3/fuse_lowlevel.h>
#include <sys/prctl.h>
#include "state.h"
static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* file) {
  *status = (struct stat){.st_mode = path[1] ? S_IFREG | 0644 : S_IFDIR | 0755, .st_nlink = 1, .st_size = 300 * kMebibyte};
  return 0;
}
static int read_contents(const char* path, char* buffer, size_t size, off_t offset, struct fuse_file_info* file) {
  memset(buffer, access("written", F_OK) == 0, size);
  return size;
}
int main(int argument_count, char** arguments) {
  const struct fuse_operations operations = {.getattr = get_attributes, .read = read_contents};
  EXPECT(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0);
  struct fuse* server = fuse_new(&(struct fuse_args){1, arguments}, &operations, sizeof operations, NULL);
  EXPECT(server && mkdir("mount", 0755) == 0 && fuse_mount(server, "mount") == 0);
  if (fork() == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), _exit(fuse_loop(server));
  close(fuse_session_fd(fuse_get_session(server)));
  const int fd = open("mount/data", O_RDONLY);
  ff_cluster* cluster;
  const bool is_clone = fork_clones(1, &cluster) > 0;
  if (!is_clone && !getenv("CONTROL")) mkdir("written", 0755);
  ff_wait_barrier(cluster, -1);
  char byte = 0;
  if (is_clone) return read(fd, &byte, 1) != 1 || ff_commit_result(cluster, &byte, 1);
  EXPECT(ff_join_clones(cluster, -1) >= 0);
  ff_read_result(cluster, 1, 0, &byte, 1);
  printf("%d\n", byte);
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -lfuse3 -o guest || exit 2
actual=$(timeout 240 flockfork run -- ./guest) || exit 2
check_equal "byte of the file" 0 "$actual"
exit "$exit_status"
