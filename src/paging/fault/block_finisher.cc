#include "paging/fault/block_finisher.h"

#include <cerrno>
#include <future>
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

BlockFinisher::BlockFinisher(const ImageIndex& image, AddressSpace& address_space,
                             const CloneHandle& clone, BlockSharer& sharer, PagerContext& context)
    : image_(image),
      address_space_(address_space),
      clone_(clone),
      sharer_(sharer),
      context_(context),
      complete_blocks_(image.GetAllPages().page_count),
      is_collapse_enabled_(context.options.is_huge_page_collapse_enabled) {}

BlockFinisher::~BlockFinisher() { context_.spare_memory.Retain(collapsed_count_ * kHugePageSize); }

void BlockFinisher::HandleInstalledPages(PageRange range) {
  VisitBlocks(range, [&](PageRange block) {
    if (address_space_.GetInstalledPages().Count(block) >= image_.CountDataPages(block) &&
        image_.IsInDenseBlock(block.first_page) &&
        complete_blocks_.Insert({block.first_page, 1}) == 1) {
      QueueBlock(block);
      SubmitDueBlocks();
    }
  });
}

void BlockFinisher::QueueBlock(PageRange block) {
  const absl::MutexLock lock(&mutex_);
  // The clone may unmap a block while it waits, so its small pages are shared in the meantime.
  const bool has_backlog = complete_count_++ > finished_count_ + 1;
  if (has_backlog || !IsCollapseDue()) {
    worker_.SubmitFunction([this, block] { sharer_.ShareBlock(block); }, /*is_urgent=*/true);
  }
  queued_blocks_.push_back(block);
}

bool BlockFinisher::IsCollapseDue() const {
  return complete_count_ > kMaxDelayedBlockCount || Clock::now() >= start_time_ + kInitialDelay;
}

void BlockFinisher::SubmitDueBlocks() {
  const absl::MutexLock lock(&mutex_);
  if (!IsCollapseDue()) return;
  for (const PageRange block : std::exchange(queued_blocks_, {})) {
    worker_.SubmitFunction([this, block] { FinishBlock(block); }, /*is_urgent=*/false);
  }
}

void BlockFinisher::FinishSharing() {
  is_collapse_enabled_ = false;
  if (!sharer_.HasHelper()) return;
  std::packaged_task<void()> marker([] {});
  const std::future<void> completion = marker.get_future();
  worker_.SubmitFunction(std::move(marker), /*is_urgent=*/false);
  completion.wait();
}

void BlockFinisher::FinishBlock(PageRange block) {
  if (is_collapse_enabled_) {
    sharer_.ReplaceBlock(block, [&] { CollapseBlock(block.first_page); });
  } else {
    sharer_.ShareBlock(block);
  }
  ++finished_count_;
}

void BlockFinisher::CollapseBlock(PageIndex first_page) {
  context_.spare_memory.Release(kHugePageSize);
  for (Duration delay = kFirstRetryDelay; !TryCollapse(first_page); delay *= 2) {
    if (delay > kMaxRetryDelay) {
      ++context_.counters.collapse_failures;
      return;
    }
    std::this_thread::sleep_for(delay);
  }
}

bool BlockFinisher::TryCollapse(PageIndex first_page) {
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
