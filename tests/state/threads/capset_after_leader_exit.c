/* Under a seccomp filter that denies unshare(2), a clone's leader thread exits after the thread
 * that called ff_fork. The main thread's capset does not wait for it. */
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "state.h"

static ff_cluster* cluster;
static int member_id;

static void* fork_and_exit_thread(void* argument) {
  member_id = fork_clones(1, &cluster);
  return argument;
}

static void wait_until_leader_exits(void) {
  for (char text[8192] = ""; strstr(text, "State:\tZ") == NULL; usleep(1000)) {
    read_text_file("/proc/self/status", text, sizeof text);
  }
}

int main(void) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_unshare, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  EXPECT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
  EXPECT(pthread_join(start_thread(fork_and_exit_thread, NULL), NULL) == 0);
  if (member_id == 0) {
    expect_clones_succeed(cluster);
    return 0;
  }
  alarm(30);
  wait_until_leader_exits();
  struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct sets[2] = {{0}};
  for (int index = 0; index < 2; ++index) EXPECT(syscall(SYS_capset, &header, sets) == 0);
}
