/* Usage: scan_memory OUTPUT_DIRECTORY CLONE_COUNT MEMORY_MIB SEED PAGE_STRIDE
 *
 * Each clone verifies every page of incompressible memory, in steps of PAGE_STRIDE pages, which
 * must be coprime to their count. It then writes the number of wrong words to
 * OUTPUT_DIRECTORY/CLONE_ID, so that the report needs no network.
 *
 * Clones do not start while OUTPUT_DIRECTORY/pause exists. If OUTPUT_DIRECTORY/fail exists, first
 * attempts fail after a scan without wrong words. */
#include <limits.h>
#include <stdlib.h>
#include <unistd.h>

#include "expect.h"

enum { kWordsPerPage = 512, kPagesPerMib = 256 };

static uint64_t compute_word(uint64_t seed, uint64_t index) {
  uint64_t word = ((seed << 32) + index) * 0x9e3779b97f4a7c15;
  word = (word ^ word >> 31) * 0xbf58476d1ce4e5b9;
  return word ^ word >> 29;
}

static int has_file(const char* directory, const char* name) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", directory, name);
  return access(path, F_OK) == 0;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 6);
  const uint64_t page_count = atoll(arguments[3]) * kPagesPerMib;
  const uint64_t seed = atoll(arguments[4]);
  const uint64_t page_stride = atoll(arguments[5]);
  static uint64_t* words;
  words = malloc(page_count * kWordsPerPage * sizeof *words);
  EXPECT(words != NULL);
  for (uint64_t index = 0; index < page_count * kWordsPerPage; ++index) {
    words[index] = compute_word(seed, index);
  }

  ff_cluster* cluster = NULL;
  const ff_fork_options options = {.clone_count = atoi(arguments[2]),
                                   .max_attempts = 1 + has_file(arguments[1], "fail"),
                                   .timeout_ms = 60000};
  const int member_id = ff_fork(&options, &cluster);
  EXPECT(member_id >= 0);
  if (member_id == 0) {
    puts(ff_get_fork_id(cluster));
    fflush(stdout);
    return ff_join_clones(cluster, -1) < 0;
  }

  while (has_file(arguments[1], "pause")) usleep(20000);
  const uint64_t first_page = page_stride == 1 ? 0 : compute_word(seed, member_id) % page_count;
  int wrong_count = 0;
  for (uint64_t step = 0; step < page_count; ++step) {
    const uint64_t first_index = (first_page + step * page_stride) % page_count * kWordsPerPage;
    for (uint64_t index = first_index; index < first_index + kWordsPerPage; ++index) {
      wrong_count += words[index] != compute_word(seed, index);
    }
  }
  if (wrong_count == 0 && ff_get_attempt(cluster) == 1 && has_file(arguments[1], "fail")) return 1;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%d", arguments[1], member_id);
  FILE* file = fopen(path, "w");
  EXPECT(file != NULL);
  fprintf(file, "%d", wrong_count);
  return fclose(file) != 0;
}
