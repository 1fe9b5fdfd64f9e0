#include "paging/fault/userfaultfd_references.h"

#include <linux/io_uring.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "base/status.h"
#include "memory/reference_ring.h"

namespace flockfork {
namespace {

constexpr int kEmptySlot = -1;
constexpr size_t kSlotsPerProcess = 2;  // Its memory and its fork barrier.

}  // namespace

absl::StatusOr<UserfaultfdReferences> UserfaultfdReferences::Create(UniqueFd reference_ring,
                                                                    UniqueFd fork_barrier,
                                                                    size_t max_process_count) {
  UserfaultfdReferences references;
  references.ring_ = std::move(reference_ring);
  // The kernel limits the table to RLIMIT_NOFILE, which also limits what there is to reference.
  const size_t slot_count = std::min<size_t>(
      kFirstUserfaultfdSlot + kSlotsPerProcess * max_process_count, getdtablesize());
  const std::vector<int> fds(slot_count, kEmptySlot);
  if (syscall(SYS_io_uring_register, references.ring_.Get(), IORING_REGISTER_FILES, fds.data(),
              slot_count) != 0) {
    return MakeErrnoError("IORING_REGISTER_FILES(slot_count=%d) failed", slot_count);
  }
  references.free_slots_.resize(slot_count - kFirstUserfaultfdSlot);
  std::iota(references.free_slots_.begin(), references.free_slots_.end(),
            uint32_t{kFirstUserfaultfdSlot});
  references.barrier_epoll_.Reset(epoll_create1(EPOLL_CLOEXEC));
  if (!references.barrier_epoll_.IsValid()) return MakeErrnoError("epoll_create1 failed");
  FF_RETURN_IF_ERROR(references.AddBarrier(std::move(fork_barrier)));
  return references;
}

absl::Status UserfaultfdReferences::AddReference(const Userfaultfd& userfaultfd) {
  if (free_slots_.empty()) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the clone's processes have more than %d userfaultfds", slots_by_fd_.size()));
  }
  FF_RETURN_IF_ERROR(SetRingSlot(ring_.Get(), free_slots_.back(), userfaultfd.GetFd()));
  slots_by_fd_[userfaultfd.GetFd()] = free_slots_.back();
  free_slots_.pop_back();
  return absl::OkStatus();
}

void UserfaultfdReferences::RemoveReference(const Userfaultfd& userfaultfd) {
  const uint32_t slot = slots_by_fd_.extract(userfaultfd.GetFd()).mapped();
  SetRingSlot(ring_.Get(), slot, kEmptySlot)
      .IgnoreError();  // The slot's next file would replace it too.
  free_slots_.push_back(slot);
}

bool UserfaultfdReferences::IsAnyProcessForking() const {
  return std::ranges::any_of(barriers_by_fd_, [](const auto& entry) {
    return entry.second.ProbePage(kProbeAddress) == Userfaultfd::Outcome::kBusy;
  });
}

absl::Status UserfaultfdReferences::ReleaseForks() {
  epoll_event event{};
  if (epoll_wait(barrier_epoll_.Get(), &event, 1, /*timeout=*/0) != 1) return absl::OkStatus();
  // If the daemon dies before it has referenced the child's barrier, nobody reads the event that
  // precedes it, so that child's forks still wait.
  std::array<uffd_msg, 1> buffer{};
  FF_ASSIGN_OR_RETURN(const auto messages, barriers_by_fd_.at(event.data.fd).ReadMessages(buffer));
  if (messages.empty() || messages[0].event != UFFD_EVENT_FORK) return absl::OkStatus();
  return AddBarrier(UniqueFd(static_cast<int>(messages[0].arg.fork.ufd)));
}

void UserfaultfdReferences::RemoveExitedBarriers() {
  absl::erase_if(barriers_by_fd_, [this](const auto& entry) {
    const auto& [fd, barrier] = entry;
    if (IsAddressSpaceAlive(fd)) return false;
    // The ring may drop its reference later, and until then closing would not remove the entry.
    epoll_ctl(barrier_epoll_.Get(), EPOLL_CTL_DEL, fd, nullptr);
    RemoveReference(barrier);
    return true;
  });
}

absl::Status UserfaultfdReferences::AddBarrier(UniqueFd fd) {
  Userfaultfd barrier(std::move(fd));
  FF_RETURN_IF_ERROR(AddReference(barrier));
  epoll_event event{.events = EPOLLIN, .data = {.fd = barrier.GetFd()}};
  if (epoll_ctl(barrier_epoll_.Get(), EPOLL_CTL_ADD, event.data.fd, &event) != 0) {
    return MakeErrnoError("epoll_ctl(userfaultfd=%d) failed", barrier.GetFd());
  }
  barriers_by_fd_.emplace(int{event.data.fd}, std::move(barrier));
  return absl::OkStatus();
}

}  // namespace flockfork
