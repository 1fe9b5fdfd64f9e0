/* What a process has enabled with the kernel, and fork(2) would keep, holds in a clone too. */
#include <linux/membarrier.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "state.h"

/* Debian 12's headers lack these. */
enum {
  kSetMdwe = 65,
  kGetMdwe = 66,
  kGetXsavePermissions = 0x1022,
  kRequestXsavePermission = 0x1023,
  kAmxTileComponent = 18,
};

typedef struct {
  int mdwe_flags;
  int thp_disable_flags;
  uint64_t xsave_permissions;
} registrations;
static registrations expected;
static int packet_pipe[2];

static registrations read_registrations(void) {
  registrations result = {prctl(kGetMdwe, 0, 0, 0, 0), prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0), 0};
  EXPECT(syscall(SYS_arch_prctl, kGetXsavePermissions, &result.xsave_permissions) == 0);
  return result;
}

static void verify(bool is_clone) {
  (void)is_clone;
  EXPECT(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == 0);
  EXPECT(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED_RSEQ, 0, 0) == 0);
  const registrations actual = read_registrations();
  EXPECT(actual.mdwe_flags == expected.mdwe_flags);
  EXPECT(actual.thp_disable_flags == expected.thp_disable_flags);
  EXPECT(actual.xsave_permissions == expected.xsave_permissions);
  char packet[2];
  EXPECT(write(packet_pipe[1], "a", 1) == 1 && write(packet_pipe[1], "b", 1) == 1);
  EXPECT(read(packet_pipe[0], packet, sizeof packet) == 1);
}

int main(void) {
  EXPECT(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0);
  EXPECT(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ, 0, 0) == 0);
  EXPECT(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0 && pipe2(packet_pipe, O_DIRECT) == 0);
  /* These fail before Linux 6.3, and on a CPU without AMX. */
  prctl(kSetMdwe, 1, 0, 0, 0);
  syscall(SYS_arch_prctl, kRequestXsavePermission, kAmxTileComponent);
  expected = read_registrations();
  fork_and_verify(verify);
}
