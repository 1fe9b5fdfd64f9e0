/* Each clone prints one line to standard output and one to standard error, and commits SIZE_MIB
 * of pseudo-random bytes from a pipe. The parent prints the fork ID and exits at once. With
 * "bases" the bytes are A, C, G and T, and so compress to about 0.3 of their size.
 *
 * Usage: stream_result CLONE_COUNT SIZE_MIB [random|bases] */
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "expect.h"

enum { kWordsPerMebibyte = (1 << 20) / sizeof(uint64_t) };

static int pipe_fds[2];
static int size_mib;
static int member_id;
static int is_bases;

/* The first word of each MiB is its index, and the second is the clone ID. */
static void* write_result(void* unused) {
  static uint64_t words[kWordsPerMebibyte];
  for (size_t index = 0; index < sizeof words; ++index) {
    ((char*)words)[index] = is_bases ? "ACGT"[random() % 4] : (char)random();
  }
  words[1] = member_id;
  for (int index = 0; index < size_mib; ++index) {
    words[0] = index;
    EXPECT(write(pipe_fds[1], words, sizeof words) == sizeof words);
  }
  close(pipe_fds[1]);
  return unused;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count >= 3);
  is_bases = argument_count > 3 && strcmp(arguments[3], "bases") == 0;
  size_mib = atoi(arguments[2]);
  ff_cluster* cluster = NULL;
  member_id = fork_clones(atoi(arguments[1]), &cluster);
  if (member_id == 0) {
    puts(ff_get_fork_id(cluster));
    return 0;
  }
  dprintf(STDOUT_FILENO, "output of clone %d\n", member_id);
  dprintf(STDERR_FILENO, "error of clone %d\n", member_id);
  pthread_t writer;
  EXPECT(pipe(pipe_fds) == 0 && pthread_create(&writer, NULL, write_result, NULL) == 0);
  EXPECT(ff_commit_result_file(cluster, pipe_fds[0]) == 0);
  return 0;
}
