#include "keeper.h"

#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <thread>
#include <vector>

#include "base/pidfd.h"
#include "base/status.h"
#include "base/text_file.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "paging/userfaultfd.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRegistrationCount = 1000;
constexpr int kFreeSlot = -1;

// Lies in memory that the daemon and the keeper share.
struct Registry {
  std::atomic<bool> is_closed;
  std::array<std::atomic<int>, kMaxRegistrationCount> kill_pidfds;
};

Registry* registry = nullptr;

// Closes the registry and kills its clones. Returns their pidfds.
std::vector<int> KillClones() {
  registry->is_closed = true;
  std::vector<int> pidfds;
  for (const int pidfd : registry->kill_pidfds) {
    if (pidfd == kFreeSlot) continue;
    KillProcess(pidfd);
    pidfds.push_back(pidfd);
  }
  return pidfds;
}

struct OpenDescriptors {
  std::vector<int> userfaultfds;
  std::vector<int> others;
};

// The userfaultfd of a clone's child enters the descriptor table inside read(2), before the daemon
// could register it, so only the table itself lists all of them.
OpenDescriptors ListDescriptors() {
  OpenDescriptors descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const bool is_userfaultfd = read_symlink(entry.path(), error) == "anon_inode:[userfaultfd]";
    (is_userfaultfd ? descriptors.userfaultfds : descriptors.others)
        .push_back(std::stoi(entry.path().filename()));
  }
  return descriptors;
}

// Either condition is sufficient, and either can fail to become true: a namespace's init process
// waits for unreaped zombies, and a clone shell that was never attached is not killed.
void WaitUntilClonesCannotRun(const std::vector<int>& pidfds,
                              const std::vector<int>& userfaultfds) {
  while (!std::ranges::all_of(pidfds, HasProcessExited) &&
         (userfaultfds.empty() || std::ranges::any_of(userfaultfds, IsAddressSpaceAlive))) {
    std::this_thread::sleep_for(1ms);
  }
}

[[noreturn]] void RunKeeper(int daemon_pidfd) {
  // Signals for the daemon's process group or name, and the OOM killer, must not end both at once.
  setsid();
  prctl(PR_SET_NAME, "ff-keeper");
  WriteTextFile("/proc/self/oom_score_adj", "-1000").IgnoreError();

  pollfd daemon_exit{.fd = daemon_pidfd, .events = POLLIN};
  while (poll(&daemon_exit, 1, -1) != 1) {
  }
  const std::vector<int> pidfds = KillClones();
  const OpenDescriptors descriptors = ListDescriptors();
  // A restarted daemon needs the ports, and a clone may wait for a reply on a FUSE descriptor.
  for (const int fd : descriptors.others) {
    if (std::ranges::find(pidfds, fd) == pidfds.end()) close(fd);
  }
  WaitUntilClonesCannotRun(pidfds, descriptors.userfaultfds);
  _exit(EXIT_SUCCESS);
}

[[noreturn]] void WatchKeeper(pid_t keeper_pid) {
  while (waitpid(keeper_pid, nullptr, __WALL) < 0 && errno == EINTR) {
  }
  const std::vector<int> pidfds = KillClones();
  absl::FPrintF(stderr, "the keeper process (pid=%d) died; killed %d clones and exiting\n",
                keeper_pid, pidfds.size());
  WaitUntilClonesCannotRun(pidfds, ListDescriptors().userfaultfds);
  _exit(EXIT_FAILURE);
}

}  // namespace

absl::Status StartKeeper() {
  FF_CHECK(registry == nullptr);
  FF_ASSIGN_OR_RETURN(UniqueFd daemon_pidfd, OpenPidfd(getpid()));
  void* memory =
      mmap(nullptr, sizeof(Registry), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return MakeErrnoError("mmap(size_bytes=%d)", sizeof(Registry));
  registry = new (memory) Registry{};
  for (std::atomic<int>& slot : registry->kill_pidfds) slot = kFreeSlot;

  sigset_t all_signals;
  sigset_t original_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &original_mask);
  const auto keeper_pid = static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0));
  if (keeper_pid == 0) RunKeeper(daemon_pidfd.Get());
  absl::Status status;
  if (keeper_pid < 0) {
    status = MakeErrnoError("cannot start the keeper process: clone(CLONE_FILES)");
    registry = nullptr;
  } else {
    std::ignore = daemon_pidfd.Release();  // The keeper polls this entry of the shared table.
    std::thread(WatchKeeper, keeper_pid).detach();
  }
  pthread_sigmask(SIG_SETMASK, &original_mask, nullptr);
  return status;
}

void KeeperSlotReleaser::operator()(std::atomic<int>* slot) const { *slot = kFreeSlot; }

absl::StatusOr<KeeperRegistration> RegisterWithKeeper(int kill_pidfd) {
  if (registry == nullptr) return absl::FailedPreconditionError("StartKeeper was not called");
  for (std::atomic<int>& slot : registry->kill_pidfds) {
    int expected = kFreeSlot;
    if (!slot.compare_exchange_strong(expected, kill_pidfd)) continue;
    KeeperRegistration registration(&slot);
    // Checked after the store, so that either KillClones sees the slot or this call fails.
    if (registry->is_closed) return absl::AbortedError("the keeper process has died");
    return registration;
  }
  return absl::ResourceExhaustedError(
      absl::StrFormat("a host runs at most %d clones at once", kMaxRegistrationCount));
}

}  // namespace flockfork
