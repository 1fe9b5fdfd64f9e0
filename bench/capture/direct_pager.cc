#include "direct_pager.h"

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "base/status.h"

namespace flockfork {
namespace {

bool ContainsPage(const auto& runs, PageIndex page) {
  return std::any_of(runs.begin(), runs.end(), [&](const proto::PageRun& run) {
    return page - run.first_page() < run.page_count();
  });
}

}  // namespace

DirectPager::DirectPager(UniqueFd userfaultfd, Snapshot& snapshot)
    : userfaultfd_(std::move(userfaultfd)),
      snapshot_(snapshot),
      thread_([this](const std::stop_token& stop_token) { ServeFaults(stop_token); }) {
  // On a pool, these pages arrive with the descriptor.
  const proto::ImageLayout& layout = snapshot_.GetDescriptor().layout();
  for (const proto::PageRun& run : layout.resume_runs()) {
    for (const proto::MemoryExtent& extent : layout.memory_extents()) {
      for (PageIndex page = run.first_page(); page < run.first_page() + run.page_count(); ++page) {
        const uint64_t index = page - extent.first_page();
        if (index < extent.page_count()) ServeFault(extent.address() + index * kPageSize);
      }
    }
  }
}

std::vector<uint64_t> DirectPager::GetMissedAddresses() const {
  const absl::MutexLock lock(&mutex_);
  return missed_addresses_;
}

void DirectPager::ServeFaults(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    pollfd entry{.fd = userfaultfd_.Get(), .events = POLLIN};
    poll(&entry, 1, /*timeout=*/10);
    uffd_msg message{};
    if (read(userfaultfd_.Get(), &message, sizeof message) == sizeof message &&
        message.event == UFFD_EVENT_PAGEFAULT) {
      ServeFault(RoundDown(message.arg.pagefault.address, kPageSize));
    }
  }
}

void DirectPager::ServeFault(uint64_t address) {
  const proto::ImageLayout& layout = snapshot_.GetDescriptor().layout();
  std::array<std::byte, kPageSize> bytes{};
  for (const proto::MemoryExtent& extent : layout.memory_extents()) {
    if (address - extent.address() >= extent.page_count() * kPageSize) continue;
    const PageIndex page = extent.first_page() + (address - extent.address()) / kPageSize;
    FF_CHECK(snapshot_.ReadPages(page, bytes).ok());
    if (!ContainsPage(layout.startup_runs(), page) && !ContainsPage(layout.zero_runs(), page)) {
      const absl::MutexLock lock(&mutex_);
      missed_addresses_.push_back(address);
    }
  }
  uffdio_copy copy{
      .dst = address, .src = reinterpret_cast<uint64_t>(bytes.data()), .len = kPageSize};
  if (ioctl(userfaultfd_.Get(), UFFDIO_COPY, &copy) == 0) return;
  uffdio_range range{.start = address, .len = kPageSize};
  ioctl(userfaultfd_.Get(), UFFDIO_WAKE, &range);
}

}  // namespace flockfork
