#include "paging/fault/fault_handler.h"

#include <absl/container/flat_hash_set.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "base/status.h"
#include "memory/userfaultfd_requests.h"
#include "system/thread_cpu_time.h"

namespace flockfork {
namespace {

// The kernel refuses to fill pages until the thread that raised an event has run again, and sends
// no notification when it has.
constexpr Duration kBusyRetryInterval = 100us;
constexpr Duration kMaxDeliveryDelay = 100ms;

constexpr Duration kMaxSettleDelay = 5s;

constexpr Duration kDiscardCheckInterval = 1ms;
constexpr Duration kFaultRetryInterval = 50ms;
constexpr Duration kIdleTimerInterval = 250ms;
constexpr Duration kThrottleCheckInterval = 10ms;

absl::Status CheckFaultOutcome(Userfaultfd::Outcome outcome, uint64_t address) {
  if (outcome == Userfaultfd::Outcome::kFileMapping) {
    return absl::UnimplementedError(absl::StrFormat(
        "mremap(2) extended a file mapping or exposed unfetched shared memory, or madvise(2) "
        "discarded a file page that the parent had written, at address %#x, and the image lacks "
        "those bytes; map the whole file before ff_fork, keep a descriptor of the shared memory "
        "open, or map the file again instead of discarding",
        address));
  }
  if (outcome == Userfaultfd::Outcome::kUnknownRegion) {
    return absl::AbortedError(absl::StrFormat(
        "a thread discarded or remapped address %#x while another called fork(2), and the "
        "kernel did not report in which order",
        address));
  }
  if (outcome != Userfaultfd::Outcome::kFailed) return absl::OkStatus();
  return absl::InternalError(MakeErrnoError("cannot fill address %#x", address).message());
}

bool HasOutstandingEvent(const AddressSpace& address_space) {
  return address_space.GetUserfaultfd().ProbePage(kProbeAddress) == Userfaultfd::Outcome::kBusy;
}

}  // namespace

absl::StatusOr<std::unique_ptr<FaultHandler>> FaultHandler::Create(Dependencies dependencies,
                                                                   CloneUserfaultfds userfaultfds,
                                                                   CloneHandle clone) {
  UniqueFd stop_event(eventfd(0, EFD_CLOEXEC));
  if (!stop_event.IsValid()) return MakeErrnoError("eventfd");
  FF_ASSIGN_OR_RETURN(
      UserfaultfdReferences references,
      UserfaultfdReferences::Create(std::move(userfaultfds.reference_ring),
                                    std::move(userfaultfds.fork_barrier),
                                    dependencies.context.options.max_descendant_count + 1));
  std::unique_ptr<FaultHandler> handler(
      new FaultHandler(std::move(dependencies), std::move(userfaultfds), std::move(references),
                       std::move(clone), std::move(stop_event)));
  FF_RETURN_IF_ERROR(handler->references_.AddReference(handler->clone_space_->GetUserfaultfd()));
  return handler;
}

FaultHandler::FaultHandler(Dependencies dependencies, CloneUserfaultfds userfaultfds,
                           UserfaultfdReferences references, CloneHandle clone, UniqueFd stop_event)
    : dependencies_(std::move(dependencies)),
      references_(std::move(references)),
      clone_(std::move(clone)),
      stop_event_(std::move(stop_event)),
      clone_space_(std::make_shared<AddressSpace>(
          std::move(userfaultfds.memory), dependencies_.image, userfaultfds.populated_ranges,
          dependencies_.context.counters)),
      address_spaces_{clone_space_},
      collapser_(dependencies_.image, *clone_space_, clone_, dependencies_.context) {}

FaultHandler::~FaultHandler() {
  clone_.Kill();
  thread_.request_stop();
  eventfd_write(stop_event_.Get(), 1);
}

void FaultHandler::Start() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), kFaultThreadName);
    if (const absl::Status status = RunEventLoop(stop_token); !status.ok()) {
      dependencies_.on_failure(status);
      clone_.Kill();
    }
  });
}

void FaultHandler::SetCpuThrottle(CpuThrottle throttle) {
  const absl::MutexLock lock(&mutex_);
  cpu_throttle_ = std::move(throttle);
}

void FaultHandler::DeliverPages(ConstPageSpan pages) {
  const TimePoint deadline = Clock::now() + kMaxDeliveryDelay;
  const PageRange range = pages.GetRange();
  const PageIndex first_block = RoundDown(range.first_page, kPagesPerHugePage);
  const bool is_in_file = dependencies_.image.AreInFile(range);
  for (const auto& address_space : GetAddressSpaces()) {
    if ((is_in_file || address_space != clone_space_) &&
        address_space->GetFaultedBlocks().Count({first_block, range.GetEnd() - first_block}) == 0) {
      continue;
    }
    while (InstallPages(*address_space, pages) == Outcome::kBusy && Clock::now() < deadline) {
      std::this_thread::sleep_for(kBusyRetryInterval);
    }
  }
  if (is_in_file) collapser_.HandleNewPages(range);
}

absl::StatusOr<std::shared_ptr<AddressSpace>> FaultHandler::FindAddressSpace(
    uint64_t marker_address) const {
  AddressSpaces matches = GetAddressSpaces();
  std::erase_if(matches, [&](const auto& address_space) {
    return !RegisterWithUserfaultfd(address_space->GetUserfaultfd().GetFd(),
                                    {marker_address, kPageSize});
  });
  if (matches.empty()) return nullptr;
  // A paused process raises no event, so the handler's thread settles it soon.
  const TimePoint deadline = Clock::now() + kMaxSettleDelay;
  while (matches.size() == 1 && Clock::now() < deadline) {
    if (matches.front()->IsSettled()) return matches.front();
    std::this_thread::sleep_for(kBusyRetryInterval);
  }
  return absl::AbortedError(absl::StrFormat(
      "the process with the marker at %#x forked or remapped memory during ff_fork; call it again",
      marker_address));
}

absl::Status FaultHandler::DetectForeignCollapse() const {
  HugeMappingCount count;
  for (const auto& address_space : GetAddressSpaces()) {
    FF_RETURN_IF_ERROR(address_space->CheckAllBlocks(count));
  }
  return absl::OkStatus();
}

FaultHandler::AddressSpaces FaultHandler::GetAddressSpaces() const {
  const absl::MutexLock lock(&mutex_);
  return address_spaces_;
}

FaultHandler::Outcome FaultHandler::InstallPages(AddressSpace& address_space, ConstPageSpan pages) {
  const Outcome outcome = address_space.InstallPages(pages);
  if (outcome == Outcome::kDone && &address_space == clone_space_.get()) {
    collapser_.HandleNewPages(pages.GetRange());
  }
  return outcome;
}

absl::Status FaultHandler::RunEventLoop(const std::stop_token& stop_token) {
  TimePoint retry_time;
  TimePoint check_time = Clock::now() + kIdleTimerInterval;
  size_t check_count = 0;
  while (!stop_token.stop_requested()) {
    if (const TimePoint now = Clock::now(); now >= check_time) {
      check_time = now + kIdleTimerInterval;
      const AddressSpaces address_spaces = GetAddressSpaces();
      FF_RETURN_IF_ERROR(
          address_spaces[check_count++ % address_spaces.size()]->DetectForeignCollapse());
    }
    if (const TimePoint now = Clock::now(); now >= retry_time) {
      retry_time = now + kFaultRetryInterval;
      RemoveExitedDescendants();
      FF_RETURN_IF_ERROR(RetryPendingFaults(now));
      collapser_.SubmitDueBlocks();
      dependencies_.on_timer();
    }
    Duration timeout = kIdleTimerInterval;
    for (const auto& address_space : GetAddressSpaces()) {
      FF_ASSIGN_OR_RETURN(const bool is_settled, address_space->TrySettle());
      if (!is_settled) timeout = kBusyRetryInterval;
      if (!address_space->ConfirmDiscards()) timeout = std::min(timeout, kDiscardCheckInterval);
      if (!address_space->GetPendingFaults().IsEmpty()) {
        timeout = std::min(timeout, kFaultRetryInterval);
      }
    }
    if (!move_throttle_.IsIdle()) {
      move_throttle_.ResumeThreads(
          std::ranges::none_of(GetAddressSpaces(), &AddressSpace::HasUnorderedMoves), Clock::now());
      timeout = kBusyRetryInterval;
    }
    FF_RETURN_IF_ERROR(HandleQueuedFaults());
    if (!unhandled_faults_.empty()) timeout = kBusyRetryInterval;
    ThrottleThread(stop_token);
    FF_RETURN_IF_ERROR(WaitAndReadMessages(timeout, stop_token));
  }
  return absl::OkStatus();
}

// While an event is outstanding, each iteration of the event loop reads one message, and the kernel
// returns all faults before the event. So a queued fault must cost no request in that state.
absl::Status FaultHandler::HandleQueuedFaults() {
  absl::flat_hash_set<const AddressSpace*> busy_spaces;
  for (Fault& fault : std::exchange(unhandled_faults_, {})) {
    AddressSpace& address_space = *fault.address_space;
    if (!busy_spaces.contains(&address_space)) {
      const Outcome outcome = HandleFault(address_space, fault.address);
      FF_RETURN_IF_ERROR(CheckFaultOutcome(outcome, fault.address));
      if (outcome != Outcome::kBusy) continue;
      if (HasOutstandingEvent(address_space)) busy_spaces.insert(&address_space);
    }
    unhandled_faults_.push_back(std::move(fault));
  }
  return absl::OkStatus();
}

void FaultHandler::ThrottleThread(const std::stop_token& stop_token) {
  absl::ReleasableMutexLock lock(&mutex_);
  const CpuThrottle throttle = cpu_throttle_;
  lock.Release();
  // A wait must not use up the time for which MoveThrottle may stop a thread.
  while (throttle && move_throttle_.IsIdle() && !stop_token.stop_requested()) {
    const Duration cpu_time = GetThreadCpuTime();
    const Duration delay = throttle(cpu_time - std::exchange(reported_cpu_time_, cpu_time));
    if (delay <= 0s) return;
    std::this_thread::sleep_for(std::min(delay + 1ms, kThrottleCheckInterval));
  }
}

absl::Status FaultHandler::WaitAndReadMessages(Duration timeout,
                                               const std::stop_token& stop_token) {
  const AddressSpaces address_spaces = GetAddressSpaces();
  std::vector<pollfd> descriptors;
  descriptors.reserve(address_spaces.size() + 2);
  for (const auto& address_space : address_spaces) {
    descriptors.push_back({.fd = address_space->GetUserfaultfd().GetFd(), .events = POLLIN});
  }
  const auto can_release_forks = [&] {
    return std::ranges::none_of(address_spaces, &AddressSpace::HasUnorderedForks);
  };
  descriptors.push_back(
      {.fd = can_release_forks() ? references_.GetBarrierEventFd() : -1, .events = POLLIN});
  descriptors.push_back({.fd = stop_event_.Get(), .events = POLLIN});
  const timespec interval{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
  if (ppoll(descriptors.data(), descriptors.size(), &interval, nullptr) <= 0) {
    return absl::OkStatus();
  }
  for (size_t index = 0; index < address_spaces.size(); ++index) {
    if (descriptors[index].revents == 0) continue;
    FF_RETURN_IF_ERROR(ReadMessages(address_spaces[index]));
    if (index > 0) ThrottleThread(stop_token);  // Hundreds of descendants can fork at once.
  }
  return descriptors[address_spaces.size()].revents != 0 && can_release_forks()
             ? references_.ReleaseForks()
             : absl::OkStatus();
}

absl::Status FaultHandler::ReadMessages(const std::shared_ptr<AddressSpace>& address_space) {
  if (address_space->HasUnorderedMoves()) {
    move_throttle_.StopThreads(clone_.ListThreadsInMremap(GetProcesses(*address_space)),
                               Clock::now());
  }
  const auto has_one_thread = [&] {
    return clone_.AreSingleThreaded(GetProcesses(*address_space));
  };
  const auto list_shrinking_moves = [&] {
    return clone_.ListShrinkingMoves(GetProcesses(*address_space));
  };
  FF_ASSIGN_OR_RETURN(const AddressSpace::Messages messages,
                      address_space->ReadMessages(has_one_thread, list_shrinking_moves, [&] {
                        return references_.IsAnyProcessForking();
                      }));
  for (const uint64_t address : messages.fault_addresses) {
    unhandled_faults_.push_back({address_space, address});
  }
  FF_RETURN_IF_ERROR(messages.tracking_status);
  if (messages.children.empty()) return absl::OkStatus();
  return AddChildren(*address_space, messages.children);
}

// The children's forks wait at the barrier, and a failure leaves them there.
absl::Status FaultHandler::AddChildren(const AddressSpace& parent, const AddressSpaces& children) {
  const size_t max_count = dependencies_.context.options.max_descendant_count;
  const auto exceeds_limit = [&] {
    return GetAddressSpaces().size() - 1 + children.size() > max_count;
  };
  if (exceeds_limit()) RemoveExitedDescendants();
  if (exceeds_limit()) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the clone has more than %d fork(2) descendants that share its image", max_count));
  }
  FF_RETURN_IF_ERROR(ApplyForkAdvice(parent, children));
  for (const auto& child : children)
    FF_RETURN_IF_ERROR(references_.AddReference(child->GetUserfaultfd()));
  const absl::MutexLock lock(&mutex_);
  address_spaces_.insert(address_spaces_.end(), children.begin(), children.end());
  return absl::OkStatus();
}

// A fork event does not name its process, so an address space may be that of any descendant.
CloneHandle::Processes FaultHandler::GetProcesses(const AddressSpace& address_space) const {
  return &address_space == clone_space_.get() ? CloneHandle::Processes::kClone
                                              : CloneHandle::Processes::kDescendants;
}

absl::Status FaultHandler::ApplyForkAdvice(const AddressSpace& parent,
                                           const AddressSpaces& children) const {
  FF_ASSIGN_OR_RETURN(const CloneHandle::ForkAdvice advice,
                      clone_.ReadForkAdvice(GetProcesses(parent)));
  for (const AddressRange range : advice.wiped_ranges) {
    if (&parent == clone_space_.get()) {
      for (const auto& child : children) child->Wipe(range);
    } else if (!parent.FindImageRegions(range).empty()) {
      return absl::UnimplementedError(
          "a child of the clone forked after MADV_WIPEONFORK on inherited memory; "
          "give that advice in the clone itself");
    }
  }
  for (const auto& child : children) child->RemoveUnmappedParts(advice.omitted_ranges);
  return absl::OkStatus();
}

FaultHandler::Outcome FaultHandler::HandleFault(AddressSpace& address_space, uint64_t address) {
  PendingFaults& pending_faults = address_space.GetPendingFaults();
  if (!pending_faults.Contains(address)) return Outcome::kDone;
  const AddressSpace::FaultResolution resolution = address_space.ResolveFault(address);
  if (!resolution.needed_page.has_value()) return resolution.outcome;

  const PageIndex page = *resolution.needed_page;
  // A page that becomes present after this is delivered to the address space.
  address_space.GetFaultedBlocks().Insert(RoundDown(page, kPagesPerHugePage));
  if (dependencies_.image.GetPresentPages().Contains(page)) {
    return InstallNeighborhood(address_space, page);
  }
  dependencies_.provider.RequestPage(page);
  return Outcome::kDone;
}

// Installs the present `page` and those around it, because a trapped fault costs about 100 us.
FaultHandler::Outcome FaultHandler::InstallNeighborhood(AddressSpace& address_space,
                                                        PageIndex page) {
  const HostImage& image = dependencies_.image;
  const PageSet& installed_pages = address_space.GetInstalledPages();
  const bool is_mapped = image.GetMappedExtents().GetPages().Contains(page);
  // A write unmaps a whole huge page of the image file, and fork(2) copies no such mapping.
  const bool was_block_unmapped = is_mapped && installed_pages.Contains(page);
  const auto is_needed = [&](PageIndex neighbor) {
    return !image.GetIndex().GetServedPages().Contains(neighbor) &&
           (neighbor == page || was_block_unmapped || !installed_pages.Contains(neighbor));
  };
  Outcome outcome = Outcome::kDone;
  const auto install = [&](ConstPageSpan pages) {
    if (outcome == Outcome::kDone) outcome = InstallPages(address_space, pages);
  };
  VisitRuns(GetAlignedRange(page, is_mapped ? kPagesPerHugePage : kBatchPageCount), is_needed,
            [&](PageRange run) { image.VisitMemoryPages(run, install); });
  return outcome;
}

absl::Status FaultHandler::RetryPendingFaults(TimePoint now) {
  for (const auto& address_space : GetAddressSpaces()) {
    // The repeated faults would overtake the unread event, possibly for ever.
    if (!address_space->GetPendingFaults().IsEmpty() && HasOutstandingEvent(*address_space) &&
        address_space->GetUserfaultfd().HasMessage()) {
      continue;
    }
    const PendingFaults::Retry retry =
        address_space->GetPendingFaults().PrepareRetry(now, kFaultRetryInterval);
    absl::Status status = dependencies_.provider.GetSourceTimeout().CheckWaitDuration(
        retry.longest_wait,
        [&] { return absl::StrFormat("the page at %#x", retry.longest_waiting_address); });
    if (!status.ok()) {
      ++dependencies_.context.counters.source_timeouts;
      return status;
    }
    for (const uint64_t address : retry.addresses) {
      address_space->GetUserfaultfd().Wake({address, kPageSize});
    }
  }
  return absl::OkStatus();
}

// userfaultfd reports neither exit nor execve.
void FaultHandler::RemoveExitedDescendants() {
  AddressSpaces address_spaces = GetAddressSpaces();
  std::erase_if(address_spaces, [&](const auto& address_space) {
    const Userfaultfd& userfaultfd = address_space->GetUserfaultfd();
    if (address_space == clone_space_ || IsAddressSpaceAlive(userfaultfd.GetFd())) return false;
    references_.RemoveReference(userfaultfd);
    return true;
  });
  references_.RemoveExitedBarriers();
  const absl::MutexLock lock(&mutex_);
  address_spaces_.swap(address_spaces);
}

}  // namespace flockfork
