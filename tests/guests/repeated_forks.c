/* Usage: repeated_forks CLONE_COUNT MEMORY_MIB
 *
 * Reads commands from standard input:
 *   f  Changes some pages, forks, and waits for the clones, which verify every page.
 *   n  As f, and each clone then runs f three times with one clone.
 *   x  Executes cat. */
#include <stdlib.h>
#include <sys/mman.h>

#include "expect.h"

enum { kWordsPerPage = 512, kPagesPerMib = 256, kChangeCount = 48 };

static uint64_t page_count;
static uint64_t (*pages)[kWordsPerPage];
static uint64_t round_count;

static uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 31) * 0xbf58476d1ce4e5b9;
  return value ^ value >> 29;
}

static uint64_t compute_checksum(void) {
  uint64_t checksum = 0;
  for (uint64_t page = 0; page < page_count; ++page) checksum = mix_bits(checksum + pages[page][0]);
  return checksum;
}

static void change_pages(void) {
  ++round_count;
  for (uint64_t index = 0; index < kChangeCount; ++index) {
    uint64_t* page = pages[mix_bits(round_count * kChangeCount + index) % page_count];
    page[0] += round_count;
    if (index % 3 == 0) EXPECT(madvise(page, sizeof *pages, MADV_DONTNEED) == 0);
  }
}

/* Returns 1 in a clone, and 0 in the parent. */
static int change_and_fork(uint32_t clone_count) {
  change_pages();
  const uint64_t expected_checksum = compute_checksum();
  ff_cluster* cluster = NULL;
  if (fork_clones(clone_count, &cluster) != 0) {
    EXPECT(compute_checksum() == expected_checksum);
    return 1;
  }
  expect_clones_succeed(cluster);
  return 0;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 3);
  page_count = atoll(arguments[2]) * kPagesPerMib;
  pages = aligned_alloc(sizeof *pages, page_count * sizeof *pages);
  EXPECT(pages != NULL);
  for (uint64_t index = 0; index < page_count * kWordsPerPage; ++index) {
    pages[index / kWordsPerPage][index % kWordsPerPage] = mix_bits(index + 1);
  }
  for (char command = 0; read(STDIN_FILENO, &command, 1) == 1;) {
    if (command == 'x') EXPECT(execlp("cat", "cat", NULL) == 0);
    if (!change_and_fork(atoi(arguments[1]))) continue;
    for (int index = 0; command == 'n' && index < 3; ++index) {
      if (change_and_fork(1)) break;
    }
    return 0;
  }
}
