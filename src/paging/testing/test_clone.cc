#include "paging/testing/test_clone.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>

#include "base/pidfd.h"
#include "base/socket_io.h"
#include "base/status.h"

namespace flockfork {
namespace {

UniqueFd MapAndRegister(uint64_t page_count, int mapping_flags) {
  const size_t size_bytes = page_count * kPageSize;
  FF_CHECK(mmap(GetTestPage(0), size_bytes, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | mapping_flags, -1,
                0) == GetTestPage(0));
  UniqueFd userfaultfd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
  uffdio_api handshake{.api = UFFD_API,
                       .features = UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP |
                                   UFFD_FEATURE_EVENT_REMOVE | UFFD_FEATURE_EVENT_UNMAP};
  FF_CHECK(ioctl(userfaultfd.Get(), UFFDIO_API, &handshake) == 0);
  uffdio_register registration{.range = {kTestImageAddress, size_bytes},
                               .mode = UFFDIO_REGISTER_MODE_MISSING};
  FF_CHECK(ioctl(userfaultfd.Get(), UFFDIO_REGISTER, &registration) == 0);
  return userfaultfd;
}

[[noreturn]] void RunClone(int connection_fd, uint64_t page_count, int mapping_flags,
                           const std::function<void()>& body) {
  constexpr int kConnectionFd = STDERR_FILENO + 1;
  dup2(connection_fd, kConnectionFd);
  close_range(kConnectionFd + 1, ~0U, 0);
  char token = 0;
  FF_CHECK(SendAll(kConnectionFd, &token, 1, MapAndRegister(page_count, mapping_flags).Get()) == 0);
  FF_CHECK(SendAll(kConnectionFd, &token, 1) == 0);
  if (ReceiveAll(kConnectionFd, &token, 1) != 0) _exit(EXIT_FAILURE);
  body();
  _exit(EXIT_SUCCESS);
}

}  // namespace

std::atomic<uint64_t>& CreateSharedCounter() {
  void* memory =
      mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FF_CHECK(memory != MAP_FAILED);
  return *new (memory) std::atomic<uint64_t>(0);
}

TestClone::TestClone(uint64_t page_count, const std::function<void()>& body, int mapping_flags) {
  std::array<int, 2> sockets{};
  FF_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  connection_.Reset(sockets[0]);
  UniqueFd child_connection(sockets[1]);

  const UniqueFd own_namespace(open("/proc/self/ns/pid", O_RDONLY | O_CLOEXEC));
  FF_CHECK(unshare(CLONE_NEWPID) == 0);
  pid_ = fork();
  if (pid_ == 0) RunClone(child_connection.Get(), page_count, mapping_flags, body);
  FF_CHECK(pid_ > 0 && setns(own_namespace.Get(), CLONE_NEWPID) == 0);
  child_connection.Reset();
  pidfd_ = OpenPidfd(pid_).value();

  // The second byte follows once the child has closed its copy of the userfaultfd.
  std::array<char, 2> tokens{};
  FF_CHECK(ReceiveAll(connection_.Get(), tokens.data(), tokens.size(), &userfaultfd_) == 0);
}

TestClone::~TestClone() {
  if (is_reaped_) return;
  KillProcess(pidfd_.Get());
  WaitForExit();
}

void TestClone::Release() const { FF_CHECK(SendAll(connection_.Get(), "", 1) == 0); }

int TestClone::WaitForExit() {
  if (!WaitUntil([&] { return HasProcessExited(pidfd_.Get()); })) KillProcess(pidfd_.Get());
  int status = 0;
  FF_CHECK(waitpid(pid_, &status, 0) == pid_);
  is_reaped_ = true;
  return status;
}

void RunInChild(const std::function<void()>& body) {
  const pid_t pid = fork();
  if (pid == 0) {
    body();
    _exit(EXIT_SUCCESS);
  }
  int status = 0;
  FF_CHECK(pid > 0 && waitpid(pid, &status, 0) == pid && status == 0);
}

}  // namespace flockfork
