/* Linked statically, so that no preloaded library sees it. Writes one line to the file argv[1]. */
#include <stdio.h>

int main(int argc, char** argv) {
  FILE* file = argc == 2 ? fopen(argv[1], "w") : NULL;
  return file == NULL || fputs("line of write_file\n", file) < 0 || fclose(file) != 0;
}
