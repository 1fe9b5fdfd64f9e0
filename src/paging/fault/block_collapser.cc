#include "paging/fault/block_collapser.h"

#include <cerrno>
#include <thread>
#include <utility>

namespace flockfork {
namespace {

// A clone that is smaller and ends sooner never earns back the CPU time that copying costs.
constexpr Duration kInitialDelay = 2s;
constexpr uint64_t kMaxDelayedBlockCount = 64;

// MADV_COLLAPSE gives EAGAIN while another task holds a reference to one of the pages.
constexpr Duration kFirstRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 64ms;

}  // namespace

BlockCollapser::BlockCollapser(const HostImage& image, AddressSpace& address_space,
                               const CloneHandle& clone, PagerContext& context)
    : image_(image),
      address_space_(address_space),
      clone_(clone),
      context_(context),
      complete_blocks_(address_space.GetInstalledPages()) {}

void BlockCollapser::HandleNewPages(PageRange range) {
  if (!context_.options.is_huge_page_collapse_enabled) return;
  const ImageIndex& index = image_.GetIndex();
  const MappedExtents& extents = image_.GetMappedExtents();
  VisitBlocks(range, [&](PageRange block) {
    if (extents.GetPages().Count(block) > 0) {
      if (image_.IsCompleteHugeBlock(block) && complete_blocks_.Insert(block.first_page) &&
          extents.GetRegions().FindByPage(block).front().kind == Region::Kind::kAnonymous) {
        worker_.SubmitFunction([this, block] { MapBlock(block); }, /*is_urgent=*/false);
      }
    } else if (address_space_.GetInstalledPages().Count(block) >= index.CountDataPages(block) &&
               index.IsInDenseBlock(block.first_page) &&
               complete_blocks_.Insert(block.first_page)) {
      {
        const absl::MutexLock lock(&mutex_);
        ++copied_block_count_;
        queued_blocks_.push_back(block);
      }
      SubmitDueBlocks();
    }
  });
}

void BlockCollapser::SubmitDueBlocks() {
  const absl::MutexLock lock(&mutex_);
  if (copied_block_count_ <= kMaxDelayedBlockCount && Clock::now() < start_time_ + kInitialDelay) {
    return;
  }
  for (const PageRange block : std::exchange(queued_blocks_, {})) SubmitBlock(block);
}

void BlockCollapser::SubmitBlock(PageRange block) {
  worker_.SubmitFunction([this, block] { CollapseBlock(block); }, /*is_urgent=*/false);
}

void BlockCollapser::MapBlock(PageRange block) {
  // If the address space is busy, the block's first fault maps it.
  image_.VisitMemoryPages(block, [&](ConstPageSpan pages) { address_space_.InstallPages(pages); });
}

void BlockCollapser::CollapseBlock(PageRange block) {
  for (Duration delay = kFirstRetryDelay; !TryCollapse(block); delay *= 2) {
    if (delay > kMaxRetryDelay) {
      ++context_.counters.collapse_failures;
      return;
    }
    std::this_thread::sleep_for(delay);
  }
}

bool BlockCollapser::TryCollapse(PageRange block) {
  const auto [outcome, error_number] = address_space_.CollapseBlock(block, clone_);
  if (outcome == AddressSpace::Outcome::kBusy) return false;
  if (outcome != AddressSpace::Outcome::kDone || error_number == ESRCH) return true;
  if (error_number == EAGAIN || error_number == ENOMEM) return false;
  ++(error_number == 0 ? context_.counters.collapsed_blocks : context_.counters.collapse_failures);
  return true;
}

}  // namespace flockfork
