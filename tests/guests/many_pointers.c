/* Has more pointers in its data than the prediction of startup pages follows. A clone exits as soon
 * as ff_fork returns. */
#include <flockfork.h>
#include <sys/syscall.h>

enum { kPageSize = 4096, kPointerCount = 400 };

static char pages[kPointerCount][kPageSize];
static char* volatile pointers[kPointerCount] = {pages[0]};

int main(void) {
  for (int index = 0; index < kPointerCount; ++index) pointers[index] = pages[index];
  const ff_fork_options options = {.clone_count = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  ff_fork(&options, &cluster);
  __asm__ volatile("syscall" : : "a"(SYS_exit_group), "D"(0));
}
