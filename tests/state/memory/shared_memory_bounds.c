/* A clone has the bytes of a shared memory object outside its mapping and beyond its size. */
#include <sys/shm.h>

#include "state.h"

enum { kObjectSize = 16 * kPageSize, kPagedSize = 20 * kMebibyte };
static char *partial_mapping, *small_segment, *paged_segment;

/* The segment ends within the last of its pages, all of which have the pattern. */
static char* attach_segment(size_t size) {
  const int id = shmget(IPC_PRIVATE, size - kPageSize + 100, 0600);
  char* segment = shmat(id, NULL, 0);
  EXPECT(shmctl(id, IPC_RMID, NULL) == 0);
  fill_pattern(segment, size, 2);
  return segment;
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(has_pattern(small_segment, kPageSize, 2));
  EXPECT(has_pattern(paged_segment, kPagedSize, 2));
  EXPECT(shmdt(small_segment) == 0 && shmdt(paged_segment) == 0);
  EXPECT(shmdt(small_segment) == -1 && errno == EINVAL);
  EXPECT(
      has_pattern(mremap(partial_mapping, kPageSize, kObjectSize, MREMAP_MAYMOVE), kObjectSize, 1));
}

int main(void) {
  const int fd = memfd_create("object", 0);
  EXPECT(ftruncate(fd, kObjectSize) == 0);
  partial_mapping = map_memory(kObjectSize, MAP_SHARED, fd);
  fill_pattern(partial_mapping, kObjectSize, 1);
  EXPECT(close(fd) == 0 && munmap(partial_mapping + kPageSize, kObjectSize - kPageSize) == 0);
  small_segment = attach_segment(kPageSize);
  paged_segment = attach_segment(kPagedSize);
  fork_and_verify(verify);
}
