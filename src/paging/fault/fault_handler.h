#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "memory/clone_userfaultfds.h"
#include "paging/clone_memory.h"
#include "paging/fault/address_space.h"
#include "paging/fault/block_collapser.h"
#include "paging/fault/clone_handle.h"
#include "paging/fault/move_throttle.h"
#include "paging/fault/page_provider.h"
#include "paging/fault/userfaultfd_references.h"
#include "paging/pager_context.h"

namespace flockfork {

// Answers the faults of one clone and of its fork(2) descendants. Thread-safe.
//
// An arriving page that needs a copy is installed in the clone at once, and a block of the image
// file once it is complete. Any other page goes only to processes that have faulted in its 2 MiB
// block: a descendant usually calls execve or exits soon.
class FaultHandler {
 public:
  struct Dependencies {
    const HostImage& image;
    PageProvider& provider;
    PagerContext& context;
    std::function<void(absl::Status)> on_failure;
    std::function<void()> on_timer;  // Runs on the handler's thread at least four times a second.
  };

  static absl::StatusOr<std::unique_ptr<FaultHandler>> Create(Dependencies dependencies,
                                                              CloneUserfaultfds userfaultfds,
                                                              CloneHandle clone);

  // Kills the clone.
  ~FaultHandler();

  // Starts the handler's thread.
  void Start();
  void SetCpuThrottle(CpuThrottle throttle);

  // Installs `pages`. If the clone keeps changing its mappings they are left to later faults.
  void DeliverPages(ConstPageSpan pages);

  // Returns the settled address space that has a page at `marker_address`, or null. See
  // CloneMemory.
  absl::StatusOr<std::shared_ptr<AddressSpace>> FindAddressSpace(uint64_t marker_address) const;

  // See CloneMemory.
  absl::Status DetectForeignCollapse() const;

  AddressSpace& GetCloneSpace() const { return *clone_space_; }

 private:
  struct Fault {
    std::shared_ptr<AddressSpace> address_space;
    uint64_t address = 0;
  };
  using AddressSpaces = std::vector<std::shared_ptr<AddressSpace>>;
  using Outcome = AddressSpace::Outcome;

  FaultHandler(Dependencies dependencies, CloneUserfaultfds userfaultfds,
               UserfaultfdReferences references, CloneHandle clone, UniqueFd stop_event);

  AddressSpaces GetAddressSpaces() const;
  Outcome InstallPages(AddressSpace& address_space, ConstPageSpan pages);

  // These run on the handler's thread.
  absl::Status RunEventLoop(const std::stop_token& stop_token);
  absl::Status HandleQueuedFaults();
  void ThrottleThread(const std::stop_token& stop_token);
  absl::Status WaitAndReadMessages(Duration timeout, const std::stop_token& stop_token);
  absl::Status ReadMessages(const std::shared_ptr<AddressSpace>& address_space);
  absl::Status AddChildren(const AddressSpace& parent, const AddressSpaces& children);
  CloneHandle::Processes GetProcesses(const AddressSpace& address_space) const;
  absl::Status ApplyForkAdvice(const AddressSpace& parent, const AddressSpaces& children) const;
  Outcome HandleFault(AddressSpace& address_space, uint64_t address);
  Outcome InstallNeighborhood(AddressSpace& address_space, PageIndex page);
  absl::Status RetryPendingFaults(TimePoint now);
  void RemoveExitedDescendants();

  const Dependencies dependencies_;
  UserfaultfdReferences references_;
  const CloneHandle clone_;
  const UniqueFd stop_event_;
  const std::shared_ptr<AddressSpace> clone_space_;
  mutable absl::Mutex mutex_;
  AddressSpaces address_spaces_ ABSL_GUARDED_BY(mutex_);  // The clone's comes first.
  CpuThrottle cpu_throttle_ ABSL_GUARDED_BY(mutex_);
  Duration reported_cpu_time_{};
  std::vector<Fault> unhandled_faults_;
  BlockCollapser collapser_;
  MoveThrottle move_throttle_;
  std::jthread thread_;
};

}  // namespace flockfork
