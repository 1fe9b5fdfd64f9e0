/* The three hints, at unaligned bounds, on anonymous memory and on a private file mapping. */
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <time.h>

#include "expect.h"

enum { kPageBytes = 4096, kLargeBytes = 64 << 20, kSmallBytes = 1 << 20, kMargin = 1234 };

static char data_bytes[kSmallBytes] = {1};

/* Large regions are random, so that compression cannot hide a transfer from the test. */
static char* map_region(size_t size) {
  char* region = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(region != MAP_FAILED);
  for (size_t offset = 0; offset < size; offset += kSmallBytes) {
    EXPECT(getrandom(region + offset, kSmallBytes, 0) == kSmallBytes);
  }
  memset(region, 'x', kMargin + 1);
  memset(region + size - kMargin - 1, 'x', kMargin + 1);
  return region;
}

static void expect_bytes(const char* bytes, size_t size, char expected) {
  for (size_t index = 0; index < size; ++index) EXPECT(bytes[index] == expected);
}

static void expect_zero_between_margins(const char* region, size_t size) {
  expect_bytes(region, kMargin, 'x');
  expect_bytes(region + kMargin, size - 2 * (size_t)kMargin, 0);
  expect_bytes(region + size - kMargin, kMargin, 'x');
}

static void discard_between_margins(char* region, size_t size) {
  EXPECT(ff_discard_memory(region + kMargin, size - 2 * (size_t)kMargin) == 0);
  expect_zero_between_margins(region, size);
}

/* Returns without having touched the region. The test's timeout bounds the wait. */
static void wait_until_resident(char* region) {
  unsigned char flags[kSmallBytes / kPageBytes];
  for (size_t page = 0; page < sizeof flags;) {
    EXPECT(mincore(region, kSmallBytes, flags) == 0);
    while (page < sizeof flags && (flags[page] & 1) != 0) ++page;
    nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
  }
}

int main(void) {
  char* scratch = map_region(kLargeBytes);
  char* discarded = map_region(kLargeBytes);
  char* prefetched_before = map_region(kSmallBytes);
  char* prefetched_after = map_region(kSmallBytes);
  memset(data_bytes, 'x', sizeof data_bytes);
  EXPECT(ff_mark_scratch(scratch + kMargin, kLargeBytes - 2 * kMargin) == 0);
  EXPECT(ff_prefetch_memory(prefetched_before + 1, kSmallBytes - 2) == 0);

  ff_cluster* cluster = NULL;
  if (fork_clones(3, &cluster) > 0) {
    expect_zero_between_margins(scratch, kLargeBytes);
    discard_between_margins(discarded, kLargeBytes);
    discard_between_margins(data_bytes, sizeof data_bytes);
    wait_until_resident(prefetched_before);
    EXPECT(ff_prefetch_memory(prefetched_after + 1, kSmallBytes - 2) == 0);
    wait_until_resident(prefetched_after);
    return 0;
  }
  expect_clones_succeed(cluster);

  /* The parent keeps its bytes, and the mark does not apply to a second fork. */
  const int member_id = fork_clones(1, &cluster);
  EXPECT(scratch[kMargin] == 'x' && scratch[kLargeBytes - kMargin - 1] == 'x');
  EXPECT(memcmp(scratch + kPageBytes, (char[kPageBytes]){0}, kPageBytes) != 0);
  if (member_id == 0) expect_clones_succeed(cluster);
  return 0;
}
