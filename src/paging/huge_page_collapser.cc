#include "paging/huge_page_collapser.h"

#include <cerrno>
#include <thread>
#include <utility>

namespace flockfork {
namespace {

// A clone that is smaller and ends sooner never earns back the CPU time that collapsing costs.
constexpr Duration kInitialDelay = 2s;
constexpr uint64_t kMaxDelayedBlockCount = 64;

// MADV_COLLAPSE gives EAGAIN while another task holds a reference to one of the pages.
constexpr Duration kFirstRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 64ms;

}  // namespace

HugePageCollapser::HugePageCollapser(const ImageIndex& image, AddressSpace& address_space,
                                     const CloneHandle& clone, PagerContext& context)
    : image_(image),
      address_space_(address_space),
      clone_(clone),
      context_(context),
      complete_blocks_(image.GetAllPages().page_count) {}

HugePageCollapser::~HugePageCollapser() {
  context_.spare_memory.Retain(collapsed_count_ * kHugePageSize);
}

void HugePageCollapser::HandleInstalledPages(PageRange range) {
  for (PageIndex page = RoundDown(range.first_page, kPagesPerHugePage); page < range.GetEnd();
       page += kPagesPerHugePage) {
    const PageRange block{page, kPagesPerHugePage};
    if (address_space_.GetInstalledPages().Count(block) < image_.CountDataPages(block) ||
        !image_.IsInDenseBlock(page) || complete_blocks_.Insert({page, 1}) == 0) {
      continue;
    }
    {
      const std::lock_guard lock(mutex_);
      ++complete_count_;
      queued_blocks_.push_back(page);
    }
    SubmitDueBlocks();
  }
}

void HugePageCollapser::SubmitDueBlocks() {
  const std::lock_guard lock(mutex_);
  if (complete_count_ <= kMaxDelayedBlockCount && Clock::now() < start_time_ + kInitialDelay)
    return;
  for (const PageIndex first_page : std::exchange(queued_blocks_, {})) {
    worker_.Submit([this, first_page] { CollapseBlock(first_page); }, /*is_urgent=*/false);
  }
}

void HugePageCollapser::CollapseBlock(PageIndex first_page) {
  context_.spare_memory.Release(kHugePageSize);
  for (Duration delay = kFirstRetryDelay; !TryCollapse(first_page); delay *= 2) {
    if (delay > kMaxRetryDelay) {
      ++context_.counters.collapse_failures;
      return;
    }
    std::this_thread::sleep_for(delay);
  }
}

bool HugePageCollapser::TryCollapse(PageIndex first_page) {
  const auto [outcome, address] = address_space_.PrepareHugePage(first_page);
  if (outcome == AddressSpace::Outcome::kBusy) return false;
  if (outcome != AddressSpace::Outcome::kDone) return true;
  const int error_number = clone_.CollapseBlock(address);
  if (error_number == EAGAIN || error_number == ENOMEM) return false;
  if (error_number == 0) ++collapsed_count_;
  ++(error_number == 0 ? context_.counters.collapsed_blocks : context_.counters.collapse_failures);
  return true;
}

}  // namespace flockfork
