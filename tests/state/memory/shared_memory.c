/* Each clone gets its own copy of shared memory as it was at the fork. Aliases, descriptors and
 * child processes share that copy. */
#include <sys/shm.h>

#include "state.h"

enum { kSize = 16 * kPageSize, kLargeSize = 20 * kMebibyte };
static char *anonymous_memory, *large_memory, *segment, *aliases[2];
static int memory_fd;
static FILE* temporary_file;

static void overwrite_memory(void) {
  fill_pattern(anonymous_memory, kSize, 9);
  fill_pattern(large_memory, kLargeSize, 9);
  fill_pattern(segment, kSize, 9);
  fill_pattern(aliases[0], kSize, 9);
  EXPECT(pwrite(fileno(temporary_file), "x", 1, 0) == 1);
}

static void verify(void) {
  EXPECT(has_pattern(anonymous_memory, kSize, 1) && has_pattern(large_memory, kLargeSize, 2));
  EXPECT(has_pattern(segment, kSize, 3) && has_pattern(aliases[1], kSize, 4));
  large_memory[0] = 0;
  EXPECT(madvise(large_memory, kPageSize, MADV_DONTNEED) == 0);
  EXPECT(large_memory[0] == 0);
  EXPECT(ff_discard_memory(large_memory, kLargeSize) == 0 && is_zero(large_memory, kLargeSize));
  char text[8] = "";
  EXPECT(write(fileno(temporary_file), "c", 1) == 1);
  EXPECT(pread(fileno(temporary_file), text, sizeof text, 0) == 3 && strcmp(text, "abc") == 0);
  EXPECT(run_in_child(overwrite_memory) == 0);
  EXPECT(has_pattern(anonymous_memory, kSize, 9) && has_pattern(aliases[1], kSize, 9));
  EXPECT(has_pattern(large_memory, kLargeSize, 9));
  EXPECT(read(memory_fd, text, sizeof text) == sizeof text && has_pattern(text, sizeof text, 9));
}

int main(void) {
  anonymous_memory = map_memory(kSize, MAP_SHARED, -1);
  large_memory = map_memory(kLargeSize, MAP_SHARED, -1);
  const int segment_id = shmget(IPC_PRIVATE, kSize, 0600);
  segment = shmat(segment_id, NULL, 0);
  EXPECT(shmctl(segment_id, IPC_RMID, NULL) == 0);
  memory_fd = memfd_create("state", 0);
  EXPECT(ftruncate(memory_fd, kSize) == 0);
  aliases[0] = map_memory(kSize, MAP_SHARED, memory_fd);
  aliases[1] = map_memory(kSize, MAP_SHARED, memory_fd);
  temporary_file = tmpfile();
  EXPECT(write(fileno(temporary_file), "ab", 2) == 2);
  fill_pattern(anonymous_memory, kSize, 1);
  fill_pattern(large_memory, kLargeSize, 2);
  fill_pattern(segment, kSize, 3);
  fill_pattern(aliases[0], kSize, 4);
  fork_change_and_verify(overwrite_memory, verify);
}
