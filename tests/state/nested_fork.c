/* A clone forks before it has fetched most of its memory, which must not pass for zero. */
#include <sys/socket.h>

#include "state.h"

enum { kSize = 32 * kMebibyte, kSmallSize = kMebibyte };
static char *unfetched_memory, *changed_memory, *protected_memory, *omitted_memory;
static char* file_memory; /* Anonymous memory follows. */
static int served_fd, sockets[2];

static void verify_discards(void) {
  EXPECT(madvise(file_memory, (size_t)2 * kSmallSize, MADV_DONTNEED) == 0);
  EXPECT(has_pattern(file_memory, kSmallSize, 5) && is_zero(file_memory + kSmallSize, kSmallSize));
}

static void verify(bool is_clone) {
  (void)is_clone;
  verify_discards();
  EXPECT(has_pattern(unfetched_memory, kSize, 1) && has_pattern(changed_memory, kPageSize, 9));
  EXPECT(is_zero(changed_memory + kPageSize, kSmallSize - kPageSize));
  EXPECT(mprotect(protected_memory, kSmallSize, PROT_READ) == 0);
  EXPECT(has_pattern(protected_memory, kSmallSize, 3) &&
         has_pattern(omitted_memory, kSmallSize, 4));
  EXPECT(read(served_fd, changed_memory, kSmallSize) == kSmallSize);
  EXPECT(has_pattern(changed_memory, kSmallSize, 5));
  EXPECT(write(sockets[0], "x", 1) == 1 && read(sockets[1], changed_memory, 1) == 1);
}

static void verify_descendant(bool is_clone) {
  (void)is_clone;
  verify_discards();
  EXPECT(has_pattern(changed_memory, kPageSize, 9) && has_pattern(unfetched_memory, kPageSize, 1));
}

static void fork_from_descendant(void) {
  EXPECT(close(sockets[0]) == 0 && close(sockets[1]) == 0);
  /* Unlike in the clone, the file mapping is at another address. */
  char* destination = map_memory((size_t)2 * kSmallSize, MAP_PRIVATE, -1);
  for (size_t offset = 0; offset <= kSmallSize; offset += kSmallSize) {
    EXPECT(mremap(file_memory + offset, kSmallSize, kSmallSize, MREMAP_MAYMOVE | MREMAP_FIXED,
                  destination + offset) == destination + offset);
  }
  file_memory = destination;
  fork_and_verify(verify_descendant);
}

static char* map_pattern(size_t size, unsigned seed) {
  char* memory = map_memory(size, MAP_PRIVATE, -1);
  fill_pattern(memory, size, seed);
  return memory;
}

static void* wait_forever(void* argument) { return pause() == 0 ? argument : NULL; }

int main(void) {
  unfetched_memory = map_pattern(kSize, 1);
  changed_memory = map_pattern(kSmallSize, 2);
  protected_memory = map_pattern(kSmallSize, 3);
  omitted_memory = map_pattern(kSmallSize, 4);
  EXPECT(mprotect(protected_memory, kSmallSize, PROT_NONE) == 0);
  EXPECT(madvise(omitted_memory, kSmallSize, MADV_DONTFORK) == 0);
  write_pattern_file("input", kSmallSize, 5);
  served_fd = open("input", O_RDONLY);
  file_memory = map_pattern((size_t)2 * kSmallSize, 6);
  EXPECT(mmap(file_memory, kSmallSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, served_fd,
              0) == file_memory);
  EXPECT(unlink("input") == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  start_thread(wait_forever, NULL);

  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  EXPECT(madvise(changed_memory, kSmallSize, MADV_DONTNEED) == 0);
  fill_pattern(changed_memory, kPageSize, 9);
  EXPECT(run_in_child(fork_from_descendant) == 0);
  fork_and_verify(verify);
}
