/* Forks while dlopen(3) holds the dynamic linker's lock. */
#include "../../guests/expect.h"

__attribute__((constructor)) static void fork_in_constructor(void) {
  ff_cluster* cluster = NULL;
  if (fork_clones(1, &cluster) == 0) expect_clones_succeed(cluster);
}
