/* Maps or opens a file of a FUSE file system, which stands in for any that has a server.
 * "hidden_write": a write after the fork that sets no timestamp never reaches the clone.
 * "open_file": the same for a file that is open and has just changed.
 * "large_file": above the size that is hashed, it reaches a clone as it does a fork(2) child.
 * "unlinked_file": an unlink on the server, which sets the change time, is harmless.
 * "user_namespace": the mount belongs to a user namespace, so the daemon cannot stat its files.
 * "stalled_mutex": ff_fork returns although a held robust mutex lies in a page that cannot be read.
 * "stalled_server": ff_fork fails, and does not hang, while the server is stopped. */
#define FUSE_USE_VERSION 35
#include <fuse.h>
#include <fuse_lowlevel.h>
#include <sys/mount.h>
#include <sys/prctl.h>

#include "state.h"

/* Above the size that the capture copies in any case. */
enum { kSize = 24 * kMebibyte };
static char* contents;
static char* mapping;
static int fd;
static time_t change_time;
static off_t file_size = kSize;

static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* file) {
  (void)file;
  status->st_mode = strcmp(path, "/") == 0 ? S_IFDIR | 0755 : S_IFREG | 0644;
  const bool is_unlinked = access("unlinked", F_OK) == 0;
  status->st_nlink = is_unlinked && S_ISREG(status->st_mode) ? 0 : 1;
  status->st_size = file_size;
  status->st_ctime = is_unlinked ? change_time + 1 : change_time;
  return 0;
}

static int read_contents(const char* path, char* buffer, size_t size, off_t offset,
                         struct fuse_file_info* file) {
  (void)path, (void)file;
  if (access("stall", F_OK) == 0) pause();
  memcpy(buffer, contents + offset, size);
  return (int)size;
}

static int write_contents(const char* path, const char* buffer, size_t size, off_t offset,
                          struct fuse_file_info* file) {
  (void)path, (void)file;
  memcpy(contents + offset, buffer, size);
  return (int)size;
}

static void enter_user_namespace(void) {
  const char* settings[3][2] = {{"/proc/self/setgroups", "deny"},
                                {"/proc/self/uid_map", "0 0 1"},
                                {"/proc/self/gid_map", "0 0 1"}};
  EXPECT(unshare(CLONE_NEWUSER) == 0);
  for (int index = 0; index < 3; ++index) {
    const int setting_fd = open(settings[index][0], O_WRONLY);
    EXPECT(dprintf(setting_fd, "%s", settings[index][1]) > 0 && close(setting_fd) == 0);
  }
}

static pid_t start_server(char* option) {
  static const struct fuse_operations kOperations = {
      .getattr = get_attributes, .read = read_contents, .write = write_contents};
  EXPECT(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0);
  char* arguments[] = {"remote_files", option, NULL};
  struct fuse_args options = FUSE_ARGS_INIT(option == NULL ? 1 : 2, arguments);
  struct fuse* server = fuse_new(&options, &kOperations, sizeof kOperations, NULL);
  EXPECT(server != NULL && mkdir("mount", 0755) == 0 && fuse_mount(server, "mount") == 0);
  const pid_t pid = fork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    contents = map_memory((size_t)file_size, MAP_PRIVATE, -1);
    fill_pattern(contents, kSize, 1);
    _exit(fuse_loop(server));
  }
  EXPECT(close(fuse_session_fd(fuse_get_session(server))) == 0);
  return pid;
}

static void write_through_mapping(void) {
  fill_pattern(map_memory(kSize, MAP_SHARED, open("mount/data", O_RDWR)), kSize, 2);
}

static void verify_mapping(void) { EXPECT(has_pattern(mapping, kSize, 1)); }

static void verify_descriptor(void) {
  mapping = map_memory(kSize, MAP_PRIVATE, fd);
  verify_mapping();
}

static void verify_mapping_and_descriptor(void) {
  verify_mapping();
  verify_descriptor();
  EXPECT(lseek(fd, 0, SEEK_END) == kSize);
}

static void verify_later_write(void) {
  while (access("written", F_OK) != 0) usleep(10000);
  unsigned char byte = 0;
  EXPECT(pread(fd, &byte, 1, file_size / 2) == 1 && byte == 'x');
}

static void write_large_file(void) {
  EXPECT(pwrite(open("mount/data", O_WRONLY), "x", 1, file_size / 2) == 1);
  EXPECT(mkdir("written", 0755) == 0);
}

static void fork_and_write_large_file(void) {
  const pid_t child_pid = fork();
  if (child_pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    verify_later_write();
    _exit(0);
  }
  fork_change_and_verify(write_large_file, verify_later_write);
  int status = 0;
  EXPECT(waitpid(child_pid, &status, 0) == child_pid && status == 0);
}

static void fork_and_unlink(void) {
  ff_cluster* cluster = NULL;
  const bool is_clone = fork_clones(1, &cluster) > 0;
  if (!is_clone) EXPECT(mkdir("unlinked", 0755) == 0);
  ff_wait_barrier(cluster, -1);
  if (is_clone) {
    verify_descriptor();
    _exit(0);
  }
  expect_clones_succeed(cluster);
}

static void fork_with_unreadable_mutex(void) {
  pthread_mutex_t* mutex = map_memory(kPageSize, MAP_SHARED, open("mount/data", O_RDWR));
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  EXPECT(pthread_mutex_init(mutex, &attributes) == 0 && pthread_mutex_lock(mutex) == 0);
  EXPECT(msync(mutex, kPageSize, MS_SYNC) == 0 && madvise(mutex, kPageSize, MADV_DONTNEED) == 0);
  EXPECT(posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED) == 0 && mkdir("stall", 0755) == 0);
  ff_cluster* cluster = NULL;
  const int result = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 2000}, &cluster);
  EXPECT(result == -ENOTSUP || result == -ETIMEDOUT);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  if (strcmp(arguments[1], "open_file") == 0) change_time = time(NULL) - 3;
  if (strcmp(arguments[1], "large_file") == 0) file_size = (off_t)300 * kMebibyte;
  const bool has_user_namespace = strcmp(arguments[1], "user_namespace") == 0;
  if (has_user_namespace) enter_user_namespace();
  const pid_t server_pid = start_server(has_user_namespace ? "-oallow_other" : NULL);
  fd = open("mount/data", O_RDONLY);
  if (strcmp(arguments[1], "hidden_write") == 0) {
    mapping = map_memory(kSize, MAP_PRIVATE, fd);
    EXPECT(close(fd) == 0);
    fork_change_and_verify(write_through_mapping, verify_mapping);
  } else if (has_user_namespace) {
    mapping = map_memory(kSize, MAP_PRIVATE, fd);
    fork_change_and_verify(write_through_mapping, verify_mapping_and_descriptor);
  } else if (strcmp(arguments[1], "open_file") == 0) {
    fork_change_and_verify(write_through_mapping, verify_descriptor);
  } else if (strcmp(arguments[1], "large_file") == 0) {
    fork_and_write_large_file();
  } else if (strcmp(arguments[1], "unlinked_file") == 0) {
    fork_and_unlink();
  } else if (strcmp(arguments[1], "stalled_mutex") == 0) {
    fork_with_unreadable_mutex();
  } else {
    EXPECT(kill(server_pid, SIGSTOP) == 0 && waitpid(server_pid, NULL, WUNTRACED) == server_pid);
    ff_cluster* cluster = NULL;
    EXPECT(ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 2000}, &cluster) ==
           -ETIMEDOUT);
    puts(ff_get_last_error());
  }
  EXPECT(kill(server_pid, SIGKILL) == 0);
}
