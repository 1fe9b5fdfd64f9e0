#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/unique_fd.h"
#include "paging/fault/userfaultfd.h"

namespace flockfork {

// Keeps the userfaultfds of a clone and of its fork(2) descendants open for as long as one of these
// processes exists, whichever other processes are killed. Not thread-safe.
//
// When a userfaultfd is released, missing pages read as zeros. A referenced one is a registered
// file of an io_uring that the clone has mapped and its children inherit, so their address spaces
// hold the reference. Without the daemon a fault waits until the process is killed.
//
// Reading a fork event both creates the child's userfaultfd and lets the fork continue, before the
// descriptor can be referenced. Each process therefore has a second userfaultfd, the fork barrier,
// on which its fork(2) waits next. See journal/keeper.md.
class UserfaultfdReferences {
 public:
  // See CloneUserfaultfds. `max_process_count` bounds the address spaces that are referenced at
  // once.
  static absl::StatusOr<UserfaultfdReferences> Create(UniqueFd reference_ring,
                                                      UniqueFd fork_barrier,
                                                      size_t max_process_count);

  // The reference outlasts this object.
  absl::Status AddReference(const Userfaultfd& userfaultfd);
  // Requires that no process runs in the address space any more.
  void RemoveReference(const Userfaultfd& userfaultfd);

  // Readable while a fork waits at its barrier.
  int GetBarrierEventFd() const { return barrier_epoll_.Get(); }
  // Whether a fork(2) has copied its barrier, and has not passed it yet.
  bool IsAnyProcessForking() const;

  // Lets waiting forks return. Requires that the child of every fork event read so far is
  // referenced.
  absl::Status ReleaseForks();
  void RemoveExitedBarriers();

 private:
  UserfaultfdReferences() = default;

  absl::Status AddBarrier(UniqueFd fd);

  UniqueFd ring_;
  std::vector<uint32_t> free_slots_;
  absl::flat_hash_map<int, uint32_t> slots_by_fd_;
  UniqueFd barrier_epoll_;
  absl::flat_hash_map<int, Userfaultfd> barriers_by_fd_;
};

}  // namespace flockfork
