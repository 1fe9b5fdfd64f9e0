/* Two ways to keep a minimap2 clone from touching its index while it frees it at exit. Rejected:
 * see journal/map-exit-cost.md.
 *
 *   cc -O2 -shared -fPIC -D_GNU_SOURCE -Iinclude skip_index_free.c -Lbuild/lib -lflockfork -o
 * skip.so LD_PRELOAD=$PWD/skip.so EXIT_MODE=skip-free|exit-at-close flockfork map ... -- minimap2
 * ... {}
 */
#include <dlfcn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <unistd.h>

#include "flockfork.h"

void __libc_free(void* pointer);

static uintptr_t inherited_heap_start;
static uintptr_t inherited_heap_end;
static int exits_at_close;

static void SelectMode(uint32_t clone_id, void* context) {
  (void)clone_id;
  const char* mode = context;
  exits_at_close = strcmp(mode, "exit-at-close") == 0;
  if (strcmp(mode, "skip-free") == 0) {
    inherited_heap_start = getauxval(AT_PHDR);
    inherited_heap_end = (uintptr_t)sbrk(0);
  }
}

__attribute__((constructor)) static void RegisterHook(void) {
  char* mode = getenv("EXIT_MODE");
  if (mode != NULL) ff_register_clone_hook(SelectMode, mode);
}

/* The leak is bounded: each block of the inherited heap can be lost only once. */
void free(void* pointer) {
  const uintptr_t address = (uintptr_t)pointer;
  if (address < inherited_heap_start || address >= inherited_heap_end) __libc_free(pointer);
}

/* minimap2 closes its reads after its last alignment to one part of the index. */
int gzclose(void* file) {
  if (exits_at_close) exit(EXIT_SUCCESS);
  int (*next_gzclose)(void*) = dlsym(RTLD_NEXT, "gzclose");
  return next_gzclose(file);
}
