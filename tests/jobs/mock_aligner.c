/* Usage: mock_aligner FASTQ_PATH [INDEX_BYTES]
 * Writes one SAM record for each read, whose name is its position. A comment after the name is a
 * command: "sleep MICROSECONDS", "wait PATH" until that path is removed, "check PATH", which fails
 * unless that file starts with "y", or "fail".
 * An index has random bytes, and each run reads all its pages first. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int ReadFirstByte(const char* path) {
  FILE* file = fopen(path, "re");
  if (file == NULL) return EOF;
  const int byte = fgetc(file);
  fclose(file);
  return byte;
}

int main(int argument_count, char** arguments) {
  static volatile char index_bytes[16 << 20];
  const size_t byte_count = argument_count == 3 ? strtoul(arguments[2], NULL, 10) : 0;
  if (argument_count < 2 || byte_count > sizeof index_bytes) return EXIT_FAILURE;
  for (size_t offset = 0; offset < byte_count; ++offset) index_bytes[offset] = (char)random();
  FILE* input = fopen(arguments[1], "re");
  if (input == NULL) return EXIT_FAILURE;
  for (size_t offset = 0; offset < byte_count; offset += 4096) (void)index_bytes[offset];
  puts("@SQ\tSN:chr1\tLN:100000000");
  char line[512];
  for (size_t line_index = 0; fgets(line, sizeof line, input) != NULL; ++line_index) {
    if (line_index % 4 != 0) continue;
    line[strcspn(line, "\n")] = '\0';
    char* command = NULL;
    const size_t position = strtoul(line + 1, &command, 10);
    if (strncmp(command, " sleep ", 7) == 0) usleep(strtoul(command + 7, NULL, 10));
    while (strncmp(command, " wait ", 6) == 0 && access(command + 6, F_OK) == 0) usleep(20000);
    if (strcmp(command, " fail") == 0 ||
        (strncmp(command, " check ", 7) == 0 && ReadFirstByte(command + 7) != 'y')) {
      fputs("mock_aligner: invalid read\n", stderr);
      return EXIT_FAILURE;
    }
    printf("%zu\t0\tchr1\t%zu\t60\t4M\t*\t0\t0\tACGT\tIIII\n", position, position);
  }
  return ferror(input);
}
