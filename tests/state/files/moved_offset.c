/* With FF_FORK_CALLING_THREAD and FF_FORK_DETACH_DESCRIPTORS, a threaded parent is not paused. In a
 * clone, all I/O fails on a file whose offset the parent has moved during the capture. */
#include "state.h"

enum { kOffset = 10, kSeed = 1 };

static int moved_fd, rewound_fd, closed_fd, new_fd, unmoved_fd, reopened_fd;

static void* wait_for_signal(void* argument) { return pause() == 0 ? argument : NULL; }

static int open_input(off_t offset) {
  const int fd = open("input", O_RDONLY);
  EXPECT(fd >= 0 && lseek(fd, offset, SEEK_SET) == offset);
  return fd;
}

/* The daemon captures the child only after the parent's changes. */
static pid_t fork_and_move_offsets(void) {
  new_fd = open_input(0);
  int gate_fds[2];
  EXPECT(pipe(gate_fds) == 0);
  const pid_t pid = fork();
  char byte = 0;
  if (pid == 0) {
    EXPECT(read(gate_fds[0], &byte, 1) == 1);
    EXPECT(dup2(open_input(kOffset + 1), reopened_fd) == reopened_fd);
    return 0;
  }
  EXPECT(read(moved_fd, &byte, 1) == 1 && read(new_fd, &byte, 1) == 1);
  EXPECT(read(closed_fd, &byte, 1) == 1 && close(closed_fd) == 0);
  EXPECT(lseek(rewound_fd, 0, SEEK_SET) == 0 && write(gate_fds[1], &byte, 1) == 1);
  return pid;
}

static void expect_read_at_offset(int fd, size_t offset) {
  unsigned char byte = 0;
  EXPECT(read(fd, &byte, 1) == 1 && byte == get_pattern_byte(offset, kSeed));
}

static void verify_offsets(void) {
  expect_read_at_offset(unmoved_fd, kOffset);
  expect_read_at_offset(reopened_fd, kOffset + 1);
}

static void verify_moved_files(bool is_nested_clone) {
  (void)is_nested_clone;
  const int fds[] = {moved_fd, rewound_fd, closed_fd, new_fd};
  for (size_t index = 0; index < sizeof fds / sizeof *fds; ++index) {
    unsigned char byte = 0;
    EXPECT(read(fds[index], &byte, 1) == -1 && errno == EBADF);
    EXPECT(pread(fds[index], &byte, 1, 2) == -1 && errno == EBADF);
    EXPECT(lseek(fds[index], 0, SEEK_CUR) == -1 && errno == EBADF);
    EXPECT(lseek(fds[index], 3, SEEK_SET) == -1 && errno == EBADF);
    EXPECT(mmap(NULL, kPageSize, PROT_READ, MAP_PRIVATE, fds[index], 0) == MAP_FAILED);
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fds[index]);
    EXPECT(open(path, O_RDONLY) == -1);
  }
}

int main(void) {
  write_pattern_file("input", kPageSize, kSeed);
  wait_until_file_settles("input");
  moved_fd = open_input(kOffset);
  rewound_fd = open_input(kOffset);
  closed_fd = open_input(kOffset);
  unmoved_fd = open_input(kOffset);
  reopened_fd = open_input(kOffset);
  start_thread(wait_for_signal, NULL);
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const ff_fork_attributes attributes = {
      .flags = FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS,
      .fork_function = fork_and_move_offsets};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_attributes(&options, &attributes, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) {
    expect_clones_succeed(cluster);
  } else {
    verify_offsets();
    fork_and_verify(verify_moved_files);
  }
}
