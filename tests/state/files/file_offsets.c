/* Files that the host has are reopened, with their offsets, flags and duplicates. */
#include <dirent.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "state.h"

enum { kSize = 10000, kHighFd = 900, kManyCount = 100 };
static int fd, end_fd, random_fd, status_fd, many_fds[kManyCount];
static DIR* directory;
static struct stat file_status;
static bool is_on_disk;

static void verify(bool is_clone) {
  (void)is_clone;
  unsigned char byte = 0;
  struct stat status;
  EXPECT(fstat(fd, &status) == 0 && (status.st_ino == file_status.st_ino || !is_on_disk));
  EXPECT(read(fd, &byte, 1) == 1 && byte == get_pattern_byte(5000, 1));
  EXPECT(lseek(kHighFd, 0, SEEK_CUR) == 5001);
  EXPECT(read(end_fd, &byte, 1) == 0); /* minimap2 relies on this for its index. */
  EXPECT(fcntl(fd, F_GETFD) == FD_CLOEXEC && fcntl(kHighFd, F_GETFD) == 0);
  EXPECT((fcntl(fd, F_GETFL) & O_NONBLOCK) == 0 && (fcntl(end_fd, F_GETFL) & O_NONBLOCK) != 0);
  for (int index = 0; index < kManyCount; ++index)
    EXPECT(lseek(many_fds[index], 0, SEEK_CUR) == index);
  EXPECT(read(random_fd, &byte, 1) == 1 && read(status_fd, &byte, 1) == 1 && byte == 'N');
  EXPECT(faccessat(dirfd(directory), "input", R_OK, 0) == 0 && readdir(directory) != NULL);
  /* The restore leaves no descriptor behind. */
  for (int number = many_fds[kManyCount - 1] + 1; number < 2 * kHighFd; ++number) {
    EXPECT(number == kHighFd || fcntl(number, F_GETFD) == -1);
  }
}

int main(void) {
  write_pattern_file("input", kSize, 1);
  wait_until_file_settles("input");
  struct statfs file_system;
  EXPECT(statfs("input", &file_system) == 0);
  is_on_disk = file_system.f_type != TMPFS_MAGIC;
  fd = open("input", O_RDONLY | O_CLOEXEC);
  end_fd = open("input", O_RDONLY | O_NONBLOCK);
  EXPECT(lseek(fd, 5000, SEEK_SET) == 5000 && lseek(end_fd, 0, SEEK_END) == kSize);
  EXPECT(dup2(fd, kHighFd) == kHighFd && fstat(fd, &file_status) == 0);
  random_fd = open("/dev/urandom", O_RDONLY);
  status_fd = open("/proc/self/status", O_RDONLY);
  directory = opendir(".");
  for (int index = 0; index < kManyCount; ++index) {
    many_fds[index] = open("input", O_RDONLY);
    EXPECT(lseek(many_fds[index], index, SEEK_SET) == index);
  }
  fork_and_verify(verify);
}
