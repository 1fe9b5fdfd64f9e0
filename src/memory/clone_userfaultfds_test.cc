#include "memory/clone_userfaultfds.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <string>
#include <thread>

namespace flockfork {
namespace {

// Affects the calling thread only.
void DenyIoUringSetup() {
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST(IoUringSupportTest, NamesTheSettingIfIoUringIsDenied) {
  std::thread([] {
    EXPECT_EQ(CheckIoUringSupport(), absl::OkStatus());
    DenyIoUringSetup();
    EXPECT_THAT(std::string(CheckIoUringSupport().message()),
                testing::HasSubstr("kernel.io_uring_disabled must be 0 or 1"));
  }).join();
}

}  // namespace
}  // namespace flockfork
