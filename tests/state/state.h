/* Support for the state programs. Each starts in an empty directory of its own. */
#pragma once

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "../guests/expect.h"

enum { kCloneCount = 2, kPageSize = 4096, kMebibyte = 1 << 20 };

/* Forks, and runs `verify` in each clone and then in the parent, which alone returns. */
static inline void fork_and_verify(void (*verify)(bool is_clone)) {
  ff_cluster* cluster = NULL;
  if (fork_clones(kCloneCount, &cluster) > 0) {
    verify(true);
    exit(0);
  }
  expect_clones_succeed(cluster);
  verify(false);
  ff_close_cluster(cluster);
}

/* The same, but the clones wait until the parent has run `change`, and only they verify. */
static inline void fork_change_and_verify(void (*change)(void), void (*verify)(void)) {
  ff_cluster* cluster = NULL;
  const bool is_clone = fork_clones(kCloneCount, &cluster) > 0;
  if (!is_clone) change();
  EXPECT(ff_wait_barrier(cluster, -1) == 0);
  if (is_clone) {
    verify();
    exit(0);
  }
  expect_clones_succeed(cluster);
}

/* Waits for the only clone. The line is empty if it has succeeded. */
static inline void print_failure_reason(ff_cluster* cluster) {
  ff_member clone;
  EXPECT(ff_join_clones(cluster, -1) >= 0 && ff_get_member(cluster, 1, &clone) == 0);
  puts(clone.failure_reason);
}

static inline void* map_memory(size_t size, int flags, int fd) {
  void* memory =
      mmap(NULL, size, PROT_READ | PROT_WRITE, flags | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
  EXPECT(memory != MAP_FAILED);
  return memory;
}

/* A pattern that is never zero, and differs between pages and between seeds. */
static inline unsigned char get_pattern_byte(size_t offset, unsigned seed) {
  return (unsigned char)(1 + (offset + offset / kPageSize * 7 + (size_t)seed * 31) % 251);
}

static inline void fill_pattern(void* memory, size_t size, unsigned seed) {
  unsigned char* bytes = memory;
  for (size_t offset = 0; offset < size; ++offset) bytes[offset] = get_pattern_byte(offset, seed);
}

static inline bool has_pattern(const void* memory, size_t size, unsigned seed) {
  const unsigned char* bytes = memory;
  for (size_t offset = 0; offset < size; ++offset) {
    if (bytes[offset] != get_pattern_byte(offset, seed)) return false;
  }
  return true;
}

static inline bool is_zero(const void* memory, size_t size) {
  const char* bytes = memory;
  return bytes[0] == 0 && memcmp(bytes, bytes + 1, size - 1) == 0;
}

/* Creates the file, or overwrites it in place. */
static inline void write_pattern_file(const char* path, size_t size, unsigned seed) {
  void* buffer = map_memory(size, MAP_PRIVATE, -1);
  fill_pattern(buffer, size, seed);
  const int fd = open(path, O_WRONLY | O_CREAT, 0644);
  EXPECT(write(fd, buffer, size) == (ssize_t)size);
  EXPECT(close(fd) == 0 && munmap(buffer, size) == 0);
}

/* Waits until the file's last change is too old for the capture to treat it as in progress. */
static inline void wait_until_file_settles(const char* path) {
  struct stat status;
  EXPECT(stat(path, &status) == 0);
  status.st_ctim.tv_nsec += 50000000;
  status.st_ctim.tv_sec += status.st_ctim.tv_nsec / 1000000000;
  status.st_ctim.tv_nsec %= 1000000000;
  EXPECT(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &status.st_ctim, NULL) == 0);
}

/* Enters a mount namespace, and creates the directories of an overlay. */
static inline void prepare_overlay_mount(void) {
  EXPECT(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0);
  const char* directories[] = {"root", "lower", "upper", "work"};
  for (int index = 0; index < 4; ++index) EXPECT(mkdir(directories[index], 0755) == 0);
}

/* Returns the length of the text. */
static inline size_t read_text_file(const char* path, char* text, size_t capacity) {
  const int fd = open(path, O_RDONLY);
  const ssize_t length = read(fd, text, capacity - 1);
  EXPECT(length >= 0 && close(fd) == 0);
  text[length] = '\0';
  return (size_t)length;
}

static inline pthread_t start_thread(void* (*function)(void*), void* argument) {
  pthread_t thread;
  EXPECT(pthread_create(&thread, NULL, function, argument) == 0);
  return thread;
}

/* Waits until the thread that stores its ID in `tid` sleeps in the kernel. */
static inline void wait_until_thread_sleeps(const atomic_int* tid) {
  char path[64];
  char text[1024] = "";
  while (strstr(text, ") S ") == NULL) {
    sched_yield();
    if (*tid == 0) continue;
    snprintf(path, sizeof path, "/proc/self/task/%d/stat", *tid);
    read_text_file(path, text, sizeof text);
  }
}

/* Runs `function` in a fork(2) child and returns the child's wait(2) status. */
static inline int run_in_child(void (*function)(void)) {
  const pid_t pid = fork();
  if (pid == 0) {
    function();
    _exit(0);
  }
  int status = 0;
  EXPECT(waitpid(pid, &status, 0) == pid);
  return status;
}
