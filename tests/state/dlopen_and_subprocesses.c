/* After the fork, a clone loads a library, starts threads and runs other programs. */
#include <dlfcn.h>

#include "state.h"

enum { kSize = 4 * kMebibyte };
static void* memory;

static void verify_memory(void) { EXPECT(has_pattern(memory, kSize, 1)); }

static void* exit_thread(void* argument) { pthread_exit(argument); /* Loads libgcc_s. */ }

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(run_in_child(verify_memory) == 0);
  void* library = dlopen("libresolv.so.2", RTLD_NOW);
  EXPECT(library != NULL && dlsym(library, "ns_get16") != NULL && dlclose(library) == 0);
  EXPECT(pthread_join(start_thread(exit_thread, NULL), NULL) == 0);
  FILE* output = popen("echo $PPID", "r");  // NOLINT(cert-env33-c)
  char line[32];
  EXPECT(fgets(line, sizeof line, output) != NULL && pclose(output) == 0);
  EXPECT(strtol(line, NULL, 10) == getpid());
}

int main(void) {
  memory = map_memory(kSize, MAP_PRIVATE, -1);
  fill_pattern(memory, kSize, 1);
  fork_and_verify(verify);
}
