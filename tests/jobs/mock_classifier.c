/* Usage: mock_classifier FASTQ_PATH -H IGNORED -C LIST_PATH
 * Writes a SAM record for each read, and its position to LIST_PATH. That is a merged file if the
 * executable has the name of kraken2's, `classify`. A read's name is its position, or 0 for a
 * random one. The comment "wait PATH" blocks until that path is removed. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 6 || freopen(arguments[1], "re", stdin) == NULL) return EXIT_FAILURE;
  FILE* list = fopen(arguments[5], "we");
  if (list == NULL) return EXIT_FAILURE;
  puts("@SQ\tSN:chr1\tLN:100000000");
  for (char header[512]; scanf("@%511[^\n] ACGT + IIII ", header) == 1;) {
    size_t position = strtoul(header, NULL, 10);
    if (position == 0 && getrandom(&position, 3, /*flags=*/0) == 3) ++position;
    const char* gate_path = strchr(header, '/');
    while (gate_path != NULL && access(gate_path, F_OK) == 0) usleep(20000);
    printf("read%zu\t0\tchr1\t%zu\t60\t4M\t*\t0\t0\tACGT\tIIII\n", position, position);
    fprintf(list, "%zu\n", position);
  }
  return fclose(list);
}
