#include "paging/testing/test_clone.h"

#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>

#include "base/pidfd.h"
#include "base/socket_io.h"
#include "base/status.h"
#include "memory/userfaultfd_requests.h"

namespace flockfork {
namespace {

UniqueFd CreateUserfaultfd(uint64_t features) {
  UniqueFd userfaultfd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
  FF_CHECK(EnableUserfaultfd(userfaultfd.Get(), features));
  return userfaultfd;
}

void RegisterPages(const UniqueFd& userfaultfd, const std::byte* start, uint64_t page_count) {
  FF_CHECK(RegisterWithUserfaultfd(userfaultfd.Get(),
                                   {reinterpret_cast<uint64_t>(start), page_count * kPageSize}));
}

void MapMemory(uint64_t page_count, int mapping_flags, const ImageMapping& image) {
  FF_CHECK(mmap(GetTestPage(0), page_count * kPageSize, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | mapping_flags, -1,
                0) == GetTestPage(0));
  for (const AddressRange range : image.ranges) {
    FF_CHECK(syscall(SYS_mmap, range.address, range.size_bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_FIXED, image.fd, range.address) != -1);
  }
  for (const AddressRange range : image.complete_ranges) {
    FF_CHECK(syscall(SYS_madvise, range.address, range.size_bytes, MADV_POPULATE_READ) == 0);
  }
}

CloneUserfaultfds RegisterMemory(uint64_t page_count) {
  UniqueFd memory = CreateUserfaultfd(CloneUserfaultfds::kMemoryFeatures);
  RegisterPages(memory, GetTestPage(0), page_count);
  auto* barrier_pages = static_cast<std::byte*>(
      mmap(nullptr, 2 * kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  UniqueFd fork_barrier = CreateUserfaultfd(UFFD_FEATURE_EVENT_FORK);
  RegisterPages(memory, barrier_pages, 1);
  RegisterPages(fork_barrier, barrier_pages + kPageSize, 1);
  io_uring_params parameters{};
  UniqueFd ring(static_cast<int>(syscall(SYS_io_uring_setup, /*entries=*/1, &parameters)));
  FF_CHECK(mmap(nullptr, kPageSize, PROT_NONE, MAP_SHARED, ring.Get(), 0) != MAP_FAILED);
  return {std::move(memory), std::move(fork_barrier), std::move(ring)};
}

// Returns once the parent has duplicated `fds`.
void PassToParent(int connection_fd, const CloneUserfaultfds& fds) {
  const std::array numbers = {fds.memory.Get(), fds.fork_barrier.Get(), fds.reference_ring.Get()};
  char token = 0;
  FF_CHECK(SendAll(connection_fd, numbers.data(), sizeof numbers) == 0);
  FF_CHECK(ReceiveAll(connection_fd, &token, 1) == 0);
}

[[noreturn]] void RunClone(int connection_fd, uint64_t page_count, int mapping_flags,
                           const ImageMapping& image, const std::function<void()>& body) {
  constexpr int kConnectionFd = STDERR_FILENO + 1;
  MapMemory(page_count, mapping_flags, image);
  dup2(connection_fd, kConnectionFd);
  close_range(kConnectionFd + 1, ~0U, 0);
  FF_CHECK(unshare(CLONE_NEWNS) == 0 &&
           mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0);
  FF_CHECK(mount("proc", "/proc", "proc", 0, nullptr) == 0);
  PassToParent(kConnectionFd, RegisterMemory(page_count));
  char token = 0;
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

TestClone::TestClone(uint64_t page_count, const std::function<void()>& body, int mapping_flags,
                     const ImageMapping& image) {
  std::array<int, 2> sockets{};
  FF_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  connection_.Reset(sockets[0]);
  UniqueFd child_connection(sockets[1]);

  const UniqueFd own_namespace(open("/proc/self/ns/pid", O_RDONLY | O_CLOEXEC));
  FF_CHECK(unshare(CLONE_NEWPID) == 0);
  pid_ = fork();
  if (pid_ == 0) RunClone(child_connection.Get(), page_count, mapping_flags, image, body);
  FF_CHECK(pid_ > 0 && setns(own_namespace.Get(), CLONE_NEWPID) == 0);
  child_connection.Reset();
  pidfd_ = OpenPidfd(pid_).value();

  std::array<int, 3> numbers{};
  FF_CHECK(ReceiveAll(connection_.Get(), numbers.data(), sizeof numbers) == 0);
  const auto duplicate = [&](int number) {
    return DuplicateRemoteFd(pidfd_.Get(), number).value();
  };
  userfaultfds_ = {duplicate(numbers[0]), duplicate(numbers[1]), duplicate(numbers[2]),
                   image.complete_ranges};
  // The reply follows once the child has closed its copies.
  char token = 0;
  FF_CHECK(SendAll(connection_.Get(), &token, 1) == 0);
  FF_CHECK(ReceiveAll(connection_.Get(), &token, 1) == 0);
}

TestClone::~TestClone() {
  if (is_reaped_) return;
  KillProcess(pidfd_.Get());
  WaitForExit();
}

void TestClone::Release() const { FF_CHECK(SendAll(connection_.Get(), "", 1) == 0); }

int TestClone::WaitForExit() {
  constexpr int kTimeoutMilliseconds = 60'000;
  pollfd process_exit{.fd = pidfd_.Get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&process_exit, 1, kTimeoutMilliseconds)) != 1)
    KillProcess(pidfd_.Get());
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
