#include "paging/fault_handler.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace flockfork {
namespace {

// The kernel refuses to fill pages until the thread that raised an event has run again, and sends
// no notification when it has.
constexpr Duration kBusyRetryInterval = 100us;
constexpr Duration kMaxDeliveryDelay = 100ms;

constexpr Duration kFaultRetryInterval = 50ms;
constexpr Duration kIdleTimerInterval = 250ms;

bool IsAlive(const std::shared_ptr<AddressSpace>& address_space) {
  return IsAddressSpaceAlive(address_space->GetUserfaultfd().GetFd());
}

}  // namespace

absl::StatusOr<std::unique_ptr<FaultHandler>> FaultHandler::Create(Dependencies dependencies,
                                                                   UniqueFd userfaultfd,
                                                                   CloneHandle clone) {
  UniqueFd stop_event(eventfd(0, EFD_CLOEXEC));
  if (!stop_event.IsValid()) return MakeErrnoError("eventfd");
  return std::unique_ptr<FaultHandler>(new FaultHandler(
      std::move(dependencies), std::move(userfaultfd), std::move(clone), std::move(stop_event)));
}

FaultHandler::FaultHandler(Dependencies dependencies, UniqueFd userfaultfd, CloneHandle clone,
                           UniqueFd stop_event)
    : dependencies_(std::move(dependencies)),
      clone_(std::move(clone)),
      stop_event_(std::move(stop_event)),
      clone_space_(std::make_shared<AddressSpace>(std::move(userfaultfd), dependencies_.image,
                                                  dependencies_.counters)),
      address_spaces_{clone_space_} {
  if (dependencies_.options.is_huge_page_collapse_enabled) {
    collapser_.emplace(dependencies_.image, *clone_space_, clone_, dependencies_.counters);
  }
}

FaultHandler::~FaultHandler() {
  clone_.Kill();
  thread_.request_stop();
  eventfd_write(stop_event_.Get(), 1);
  if (thread_.joinable()) thread_.join();
  collapser_.reset();
  while (std::ranges::any_of(address_spaces_, IsAlive) && !clone_.HasNamespaceExited()) {
    std::this_thread::sleep_for(1ms);
  }
}

void FaultHandler::Start() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "ff-faults");
    if (const absl::Status status = RunEventLoop(stop_token); !status.ok()) {
      dependencies_.on_failure(status);
      clone_.Kill();
    }
  });
}

void FaultHandler::DeliverPages(ConstPageSpan pages) {
  const TimePoint deadline = Clock::now() + kMaxDeliveryDelay;
  const PageRange range = pages.GetRange();
  const PageIndex first_block = RoundDown(range.first_page, kPagesPerHugePage);
  for (const auto& address_space : GetAddressSpaces()) {
    if (address_space != clone_space_ &&
        address_space->GetFaultedBlocks().Count({first_block, range.GetEnd() - first_block}) == 0) {
      continue;
    }
    while (InstallPages(*address_space, pages) == Outcome::kBusy && Clock::now() < deadline) {
      std::this_thread::sleep_for(kBusyRetryInterval);
    }
  }
}

bool FaultHandler::ReadInstalledPages(MutablePageSpan destination) const {
  const PageRange range = destination.GetRange();
  if (clone_space_->GetInstalledPages().Count(range) < range.page_count) return false;
  const std::optional<uint64_t> address = clone_space_->FindAddress(range);
  return address.has_value() && clone_.ReadMemory(*address, destination.bytes);
}

std::vector<UniqueFd> FaultHandler::DuplicateUserfaultfds() const {
  std::vector<UniqueFd> userfaultfds;
  for (const auto& address_space : GetAddressSpaces()) {
    UniqueFd copy(fcntl(address_space->GetUserfaultfd().GetFd(), F_DUPFD_CLOEXEC, 0));
    if (!copy.IsValid()) return {};  // A partial list could hide an external pager.
    userfaultfds.push_back(std::move(copy));
  }
  return userfaultfds;
}

FaultHandler::AddressSpaces FaultHandler::GetAddressSpaces() const {
  const std::lock_guard lock(mutex_);
  return address_spaces_;
}

FaultHandler::Outcome FaultHandler::InstallPages(AddressSpace& address_space, ConstPageSpan pages) {
  const Outcome outcome = address_space.InstallPages(pages);
  if (outcome == Outcome::kDone && collapser_.has_value() && &address_space == clone_space_.get()) {
    collapser_->HandleInstalledPages(pages.GetRange());
  }
  return outcome;
}

absl::Status FaultHandler::RunEventLoop(const std::stop_token& stop_token) {
  TimePoint retry_time;
  while (!stop_token.stop_requested()) {
    if (const TimePoint now = Clock::now(); now >= retry_time) {
      retry_time = now + kFaultRetryInterval;
      RemoveExitedDescendants();
      FF_RETURN_IF_ERROR(RetryPendingFaults(now));
      dependencies_.on_timer();
    }
    Duration timeout = kIdleTimerInterval;
    for (const auto& address_space : GetAddressSpaces()) {
      if (!address_space->TrySettle()) timeout = kBusyRetryInterval;
      if (!address_space->GetPendingFaults().IsEmpty()) {
        timeout = std::min(timeout, kFaultRetryInterval);
      }
    }
    for (Fault& fault : std::exchange(unhandled_faults_, {})) {
      const Outcome outcome = HandleFault(*fault.address_space, fault.address);
      if (outcome == Outcome::kFailed && errno == EFAULT) {
        return absl::UnimplementedError(absl::StrFormat(
            "mremap(2) exposed unfetched shared memory at address %#x; keep a descriptor of the "
            "memory open across ff_fork",
            fault.address));
      }
      if (outcome == Outcome::kFailed) {
        return absl::InternalError(
            MakeErrnoError("cannot fill address %#x", fault.address).message());
      }
      if (outcome != Outcome::kBusy) continue;
      unhandled_faults_.push_back(std::move(fault));
      timeout = kBusyRetryInterval;
    }
    FF_RETURN_IF_ERROR(WaitAndReadMessages(timeout));
  }
  return absl::OkStatus();
}

absl::Status FaultHandler::WaitAndReadMessages(Duration timeout) {
  const AddressSpaces address_spaces = GetAddressSpaces();
  std::vector<pollfd> descriptors;
  descriptors.reserve(address_spaces.size() + 1);
  for (const auto& address_space : address_spaces) {
    descriptors.push_back({.fd = address_space->GetUserfaultfd().GetFd(), .events = POLLIN});
  }
  descriptors.push_back({.fd = stop_event_.Get(), .events = POLLIN});
  const timespec interval{.tv_nsec = std::chrono::nanoseconds(timeout).count()};
  if (ppoll(descriptors.data(), descriptors.size(), &interval, nullptr) <= 0) {
    return absl::OkStatus();
  }
  for (size_t index = 0; index < address_spaces.size(); ++index) {
    if (descriptors[index].revents != 0) FF_RETURN_IF_ERROR(ReadMessages(address_spaces[index]));
  }
  return absl::OkStatus();
}

absl::Status FaultHandler::ReadMessages(const std::shared_ptr<AddressSpace>& address_space) {
  FF_ASSIGN_OR_RETURN(const AddressSpace::Messages messages, address_space->ReadMessages());
  for (const uint64_t address : messages.fault_addresses) {
    unhandled_faults_.push_back({address_space, address});
  }
  if (messages.children.empty()) return messages.tracking_status;

  absl::Status advice_status;
  if (address_space == clone_space_) {
    for (const AddressRange range : clone_.ReadUninheritedRanges()) {
      for (const auto& child : messages.children) child->Wipe(range);
    }
  } else {
    // The event does not name the process that forked, so the advice cannot be applied safely.
    const auto holds_image_pages = [&](AddressRange range) {
      return !address_space->FindImageRegions(range).empty();
    };
    if (std::ranges::any_of(clone_.ReadWipedRangesOfDescendants(), holds_image_pages)) {
      advice_status = absl::UnimplementedError(
          "a child of the clone forked after MADV_WIPEONFORK on inherited memory; "
          "give that advice in the clone itself");
    }
  }
  const size_t max_count = dependencies_.options.max_descendant_count;
  if (GetAddressSpaces().size() + messages.children.size() > max_count + 1) {
    RemoveExitedDescendants();
  }
  const std::lock_guard lock(mutex_);
  address_spaces_.insert(address_spaces_.end(), messages.children.begin(), messages.children.end());
  FF_RETURN_IF_ERROR(advice_status);  // Only now: a dropped userfaultfd would give the child zeros.
  if (address_spaces_.size() <= max_count + 1) return messages.tracking_status;
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the clone has more than %d fork(2) descendants that share its image", max_count));
}

FaultHandler::Outcome FaultHandler::HandleFault(AddressSpace& address_space, uint64_t address) {
  PendingFaults& pending_faults = address_space.GetPendingFaults();
  if (!pending_faults.Contains(address)) return Outcome::kDone;
  const AddressSpace::FaultResolution resolution = address_space.ResolveFault(address);
  Outcome outcome = resolution.outcome;
  if (!resolution.needed_page.has_value()) return outcome;

  const PageIndex page = *resolution.needed_page;
  PageProvider& provider = dependencies_.provider;
  address_space.GetFaultedBlocks().Insert({RoundDown(page, kPagesPerHugePage), 1});
  // A page counts as received only after its delivery, which would have completed the fault.
  if (provider.HasReceived(page) && pending_faults.Contains(address)) {
    const auto is_needed = [&](PageIndex neighbor) {
      return neighbor == page || (provider.HasReceived(neighbor) &&
                                  !address_space.GetInstalledPages().Contains(neighbor));
    };
    const auto install = [&](ConstPageSpan pages) {
      if (outcome == Outcome::kDone) outcome = InstallPages(address_space, pages);
    };
    VisitRuns(GetAlignedRange(page, kBatchPageCount), is_needed,
              [&](PageRange run) { provider.LoadPages(run, install); });
  }
  if (outcome == Outcome::kDone && pending_faults.Contains(address)) provider.RequestPage(page);
  return outcome;
}

absl::Status FaultHandler::RetryPendingFaults(TimePoint now) {
  for (const auto& address_space : GetAddressSpaces()) {
    const PendingFaults::Retry retry =
        address_space->GetPendingFaults().PrepareRetry(now, kFaultRetryInterval);
    if (retry.longest_wait >= dependencies_.options.source_timeout) {
      ++dependencies_.counters.source_timeouts;
      return absl::UnavailableError(
          absl::StrFormat("page source lost: the page at %#x did not arrive within %d ms",
                          retry.longest_waiting_address,
                          ToMicroseconds(dependencies_.options.source_timeout) / 1000));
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
    return address_space != clone_space_ && !IsAlive(address_space);
  });
  const std::lock_guard lock(mutex_);
  address_spaces_.swap(address_spaces);
}

}  // namespace flockfork
