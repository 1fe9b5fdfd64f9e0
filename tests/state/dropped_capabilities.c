/* capset in the only thread of a clone leaves the process no capability. */
#include <linux/capability.h>
#include <sys/syscall.h>

#include "state.h"

int capset(cap_user_header_t header, cap_user_data_t sets);

static void expect_status_line(const char* line) {
  char text[8192];
  read_text_file("/proc/self/status", text, sizeof text);
  EXPECT(strstr(text, line) != NULL);
}

static void drop_capabilities(void) {
  struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2] = {{.permitted = 1 << CAP_CHOWN}};
  EXPECT(capset(&header, sets) == 0);
  expect_status_line("CapPrm:\t0000000000000001\n");
  sets[0].permitted = 0;
  EXPECT(syscall(SYS_capset, &header, sets) == 0);
  expect_status_line("CapPrm:\t0000000000000000\n");
  /* The C library aborts if this succeeds in only some threads. */
  EXPECT(setuid(54321) == -1 && errno == EPERM);
}

static void verify(bool is_clone) {
  EXPECT(run_in_child(drop_capabilities) == 0);
  if (is_clone) drop_capabilities();
}

static void* fork_and_exit_thread(void* argument) {
  ff_cluster* cluster = NULL;
  if (fork_clones(kCloneCount, &cluster) == 0) expect_clones_succeed(cluster);
  return argument;
}

int main(void) {
  fork_and_verify(verify);
  EXPECT(pthread_join(start_thread(fork_and_exit_thread, NULL), NULL) == 0);
  drop_capabilities();
}
