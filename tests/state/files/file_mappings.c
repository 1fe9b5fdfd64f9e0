/* Clones see mapped files as they were at the fork, though the parent rewrites them. */
#include "state.h"

enum { kSize = kMebibyte, kLargeSize = 20 * kMebibyte };
static char *private_memory, *shared_memory, *large_memory, *short_memory;
static pid_t writer_pid;

static void* map_file(const char* path, size_t size, int protection, int flags) {
  const int fd = open(path, O_RDONLY);
  void* memory = mmap(NULL, size, protection, flags, fd, 0);
  EXPECT(memory != MAP_FAILED && close(fd) == 0);
  return memory;
}

static void rewrite_files(void) {
  write_pattern_file("small", kSize, 9);
  EXPECT(kill(writer_pid, SIGCONT) == 0 && waitpid(writer_pid, NULL, 0) > 0);
  EXPECT(has_pattern(shared_memory, kSize, 9) && has_pattern(large_memory, kLargeSize, 9));
}

static void read_past_end(void) { EXPECT(*(volatile char*)(short_memory + kPageSize) == 0); }

static void verify(void) {
  EXPECT(private_memory[0] == 0);
  private_memory[0] = (char)get_pattern_byte(0, 1);
  EXPECT(has_pattern(private_memory, kSize, 1) && has_pattern(shared_memory, kSize, 1));
  EXPECT(has_pattern(large_memory, kLargeSize, 2));
  EXPECT(madvise(large_memory, kSize, MADV_DONTNEED) == 0 && has_pattern(large_memory, kSize, 2));
  EXPECT(has_pattern(short_memory, 100, 3) && is_zero(short_memory + 100, kPageSize - 100));
  EXPECT(WIFSIGNALED(run_in_child(read_past_end)));
}

/* Another process has dirty shared pages of the file, so its writes change no timestamp. */
static pid_t start_writer(void) {
  const pid_t pid = fork();
  if (pid == 0) {
    void* memory = map_memory(kLargeSize, MAP_SHARED, open("large", O_RDWR));
    fill_pattern(memory, kLargeSize, 2);
    raise(SIGSTOP);
    fill_pattern(memory, kLargeSize, 9);
    _exit(0);
  }
  EXPECT(waitpid(pid, NULL, WUNTRACED) == pid);
  return pid;
}

int main(void) {
  write_pattern_file("small", kSize, 1);
  write_pattern_file("short", 100, 3);
  write_pattern_file("large", kLargeSize, 0);
  writer_pid = start_writer();
  private_memory = map_file("small", kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE);
  private_memory[0] = 0;
  shared_memory = map_file("small", kSize, PROT_READ, MAP_SHARED);
  large_memory = map_file("large", kLargeSize, PROT_READ, MAP_PRIVATE);
  short_memory = map_file("short", (size_t)2 * kPageSize, PROT_READ, MAP_PRIVATE);
  wait_until_file_settles("large");
  fork_change_and_verify(rewrite_files, verify);
}
