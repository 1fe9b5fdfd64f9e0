/* An mremap(2) that moves and shrinks unfetched memory changes nothing beyond its new size.
 *
 * Usage: shrinking_move clone|thread|orphan, which says who makes the calls. */
#include "state.h"

/* Each case has a slot, far enough from the next that its faults fetch nothing of that. */
enum { kSlotSize = 2 * kMebibyte, kPartSize = 4 * kPageSize };
enum { kBeforeImage, kWithoutTail, kBeforeSource, kBeforeGrowth, kWithoutUnmap, kSlotCount };
enum { kDestination, kNeighbor, kSeparator, kHead, kTail, kPartCount };
static char* memory;

static char* get_part(size_t slot, size_t part) {
  return memory + slot * kSlotSize + part * kPartSize;
}

static bool has_bytes_of(size_t slot, size_t part, unsigned original_part) {
  return has_pattern(get_part(slot, part), kPartSize, original_part);
}

static void move_head(size_t slot, size_t part) {
  EXPECT(mremap(get_part(slot, kHead), (size_t)2 * kPartSize, kPartSize,
                MREMAP_MAYMOVE | MREMAP_FIXED, get_part(slot, part)) == get_part(slot, part));
}

static void* verify_moves(void* argument) {
  move_head(kBeforeImage, kDestination);
  EXPECT(has_bytes_of(kBeforeImage, kNeighbor, kNeighbor));
  EXPECT(has_bytes_of(kBeforeImage, kDestination, kHead));

  EXPECT(munmap(get_part(kWithoutTail, kTail), kPartSize) == 0);
  move_head(kWithoutTail, kDestination);
  EXPECT(has_bytes_of(kWithoutTail, kNeighbor, kNeighbor));
  EXPECT(has_bytes_of(kWithoutTail, kDestination, kHead));

  move_head(kBeforeSource, kSeparator);
  EXPECT(has_bytes_of(kBeforeSource, kSeparator, kHead));

  EXPECT(munmap(get_part(kBeforeGrowth, kDestination), (size_t)2 * kPartSize) == 0);
  move_head(kBeforeGrowth, kDestination);
  EXPECT(mremap(get_part(kBeforeGrowth, kDestination), kPartSize, (size_t)2 * kPartSize, 0) !=
         MAP_FAILED);
  EXPECT(is_zero(get_part(kBeforeGrowth, kNeighbor), kPartSize));
  EXPECT(has_bytes_of(kBeforeGrowth, kDestination, kHead));
  return argument;
}

/* On Linux 6.1, these calls raise the same events as one shrinking move. */
static void verify_move_without_unmap(void) {
  EXPECT(mremap(get_part(kWithoutUnmap, kHead), (size_t)2 * kPartSize, (size_t)2 * kPartSize,
                MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP,
                get_part(kWithoutUnmap, kDestination)) != MAP_FAILED);
  EXPECT(munmap(get_part(kWithoutUnmap, kTail), kPartSize) == 0);
  EXPECT(munmap(get_part(kWithoutUnmap, kHead), kPartSize) == 0);
  EXPECT(has_bytes_of(kWithoutUnmap, kNeighbor, kTail));
  EXPECT(has_bytes_of(kWithoutUnmap, kDestination, kHead));
}

static void verify_moves_in_orphan(void) {
  int fds[2];
  EXPECT(pipe(fds) == 0);
  if (fork() == 0) {
    const pid_t parent_pid = getpid();
    if (fork() != 0) _exit(0);
    while (getppid() == parent_pid) sched_yield();
    verify_moves(NULL);
    _exit(write(fds[1], "x", 1) != 1);
  }
  char byte = 0;
  EXPECT(close(fds[1]) == 0 && read(fds[0], &byte, 1) == 1);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  memory = map_memory((size_t)kSlotCount * kSlotSize, MAP_PRIVATE, -1);
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    for (int part = 0; part < kPartCount; ++part) {
      fill_pattern(get_part(slot, part), kPartSize, part);
    }
  }
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
  } else if (strcmp(arguments[1], "thread") == 0) {
    EXPECT(pthread_join(start_thread(verify_moves, NULL), NULL) == 0);
  } else if (strcmp(arguments[1], "orphan") == 0) {
    verify_moves_in_orphan();
  } else {
    verify_moves(NULL);
    verify_move_without_unmap();
  }
}
