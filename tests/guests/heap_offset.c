// Allocates as an aligner does for its index, then reads its input and prints the block's offset in
// its page.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2 || fopen(arguments[0], "r") == NULL) return EXIT_FAILURE;
  void* const block = malloc(50000);
  const unsigned offset = (uintptr_t)block % 4096;
  free(block);
  FILE* const input = fopen(arguments[1], "r");
  if (input == NULL) return EXIT_FAILURE;
  while (fgetc(input) != EOF) {
  }
  printf("%u\n", offset);
}
