/* Holds the dynamic linker's lock from the program's first read of descriptor 100 to its write. */
#include <unistd.h>

__attribute__((constructor)) static void wait_for_program(void) {
  char byte = 0;
  if (write(100, &byte, 1) != 1 || read(100, &byte, 1) != 1) _exit(1);
}
