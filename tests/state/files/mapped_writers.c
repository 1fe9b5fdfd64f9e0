/* A post-fork write through a shared mapping, which need not set a timestamp, never reaches a
 * clone. The arguments are the file system ("disk", "tmpfs" or "overlay"), when the writer maps the
 * file
 * ("before" or "after" the fork, or "never"), and the clone's access ("mapped" or "served"). Prints
 * the fork ID, and then "old" if the clone read the byte of the fork instant, or "failed". */
#include <sys/mount.h>

#include "state.h"

/* Above the size that the capture copies, and that the standby holds of a served file. */
enum { kSize = 300 * kMebibyte, kOffset = kSize - kPageSize };

/* Another mount covers the working directory, so clones cannot reopen the file. */
static void enter_file_system(const char* type) {
  prepare_overlay_mount();
  const char* options =
      strcmp(type, "overlay") == 0 ? "lowerdir=lower,upperdir=upper,workdir=work" : "";
  if (strcmp(type, "disk") == 0) {
    EXPECT(mount("upper", "root", NULL, MS_BIND, NULL) == 0);
  } else {
    EXPECT(mount(type, "root", type, 0, options) == 0);
  }
  EXPECT(chdir("root") == 0 && mount("tmpfs", "../root", "tmpfs", 0, NULL) == 0);
}

static volatile char* map_for_writing(void) {
  const int fd = open("data", O_RDWR);
  volatile char* memory = map_memory(kSize, MAP_SHARED, fd);
  EXPECT(close(fd) == 0);
  EXPECT(memory[kOffset] == 'o'); /* On tmpfs, a read fault makes the page writable. */
  return memory;
}

/* Starts a process that dirties the page now, and writes it again on SIGUSR1. */
static pid_t start_writer(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  EXPECT(sigprocmask(SIG_BLOCK, &signals, NULL) == 0);
  const pid_t pid = fork();
  if (pid == 0) {
    volatile char* memory = map_for_writing();
    memory[kOffset] = 'o';
    EXPECT(kill(getppid(), SIGUSR1) == 0);
    EXPECT(sigtimedwait(&signals, NULL, &(struct timespec){.tv_sec = 120}) == SIGUSR1);
    memory[kOffset] = 'n';
    _exit(0);
  }
  EXPECT(sigwaitinfo(&signals, NULL) == SIGUSR1);
  return pid;
}

static void write_new_byte(void) { map_for_writing()[kOffset] = 'n'; }

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 4);
  enter_file_system(arguments[1]);
  int fd = open("data", O_WRONLY | O_CREAT, 0644);
  EXPECT(ftruncate(fd, kSize) == 0 && pwrite(fd, "o", 1, kOffset) == 1 && close(fd) == 0);
  const pid_t writer_pid = strcmp(arguments[2], "before") == 0 ? start_writer() : 0;
  fd = open("data", O_RDONLY);
  const char* memory =
      strcmp(arguments[3], "mapped") == 0 ? map_memory(kSize, MAP_PRIVATE, fd) : NULL;
  wait_until_file_settles("data");

  ff_cluster* cluster = NULL;
  char byte = 0;
  if (fork_clones(1, &cluster) > 0) {
    ff_wait_barrier(cluster, -1);
    if (memory != NULL) byte = memory[kOffset];
    if (memory == NULL) (void)!pread(fd, &byte, 1, kOffset);
    return ff_commit_result(cluster, &byte, 1);
  }
  EXPECT(close(open("data", O_RDONLY)) == 0); /* A reader is harmless. */
  if (writer_pid != 0) EXPECT(kill(writer_pid, SIGUSR1) == 0 && wait(NULL) == writer_pid);
  if (strcmp(arguments[2], "after") == 0) EXPECT(run_in_child(write_new_byte) == 0);
  ff_wait_barrier(cluster, -1);
  const bool has_succeeded = ff_join_clones(cluster, -1) > 0;
  EXPECT(!has_succeeded || (ff_read_result(cluster, 1, 0, &byte, 1) == 1 && byte == 'o'));
  puts(has_succeeded ? "old" : "failed");
}
