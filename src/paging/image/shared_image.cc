#include "paging/image/shared_image.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/machine.h"

namespace flockfork {
namespace {

constexpr uint64_t kMinSweptPageCount = HostImage::kMinSweptPageCount;

// In a sequential sweep, the next blocks get their huge pages in parallel: the first write to free
// memory of a VM can take 8 ms per block.
constexpr uint64_t kLookaheadBlockCount = 8;

// Even a full host keeps this many blocks of served files, so that read-ahead is not lost.
constexpr size_t kMinServedBlockCount = 4;

// Keeps the disk's queue full while most of the threads hash and allocate.
constexpr size_t kDiskThreadCount = 16;

}  // namespace

SharedImage::SharedImage(std::shared_ptr<HostImage> image,
                         std::shared_ptr<CachedImageFile> disk_file, PagerContext& context)
    : image_(std::move(image)),
      disk_file_(std::move(disk_file)),
      context_(context),
      preparation_pool_("ff-huge-pages",
                        std::min<size_t>(kLookaheadBlockCount, GetUsableCoreCount())),
      disk_pool_("ff-disk-load", kDiskThreadCount) {
  const ImageIndex& index = image_->GetIndex();
  const PageSet& present_pages = image_->GetPresentPages();
  std::deque<PageRange> served_blocks;
  for (const PageRange served_run : index.GetServedPages().ListRuns()) {
    VisitBlocks(served_run, [&](PageRange block) {
      if (present_pages.Count(block) > 0 && prepared_blocks_.Insert(block.first_page))
        served_blocks.push_back(block);
    });
  }
  served_blocks_ = std::move(served_blocks);
  if (disk_file_ != nullptr) StartDiskSweep();
}

void SharedImage::StartDiskSweep() {
  const ImageIndex& index = image_->GetIndex();
  const PageSet& present_pages = image_->GetPresentPages();
  std::vector<PageRange> blocks;
  VisitBlocks(index.GetAllPages(), [&](PageRange block) {
    uint64_t absent_pages = 0;
    ForEachWordMask(block, [&](size_t word, uint64_t /*mask*/) {
      absent_pages |= disk_file_->GetPages().GetWord(word) & ~present_pages.GetWord(word) &
                      ~index.GetServedPages().GetWord(word);
    });
    if (absent_pages != 0) blocks.push_back(block);
  });
  unloaded_block_count_ = blocks.size();
  for (const PageRange block : blocks) {
    const auto load_block = [this, block, block_count = blocks.size(), start_time = Clock::now()] {
      LoadDiskPages(block);
      if (--unloaded_block_count_ > 0) return;
      spdlog::info("loaded an image from the disk cache: block_count={} ms={}", block_count,
                   ToMicroseconds(Clock::now() - start_time) / 1000);
    };
    disk_pool_.SubmitFunction(load_block, /*is_urgent=*/false);
  }
}

void SharedImage::AddListener(Listener& listener) {
  const absl::MutexLock lock(&listener_mutex_);
  listeners_.push_back(&listener);
}

void SharedImage::RemoveListener(Listener& listener) {
  const absl::MutexLock lock(&listener_mutex_);
  std::erase(listeners_, &listener);
}

void SharedImage::PrepareBlocks(PageRange range) {
  VisitBlocks(range, [&](PageRange block) {
    const bool is_swept =
        image_->GetPresentPages().Count(block) + IntersectRanges(block, range).page_count >=
        kMinSweptPageCount;
    if (is_swept && swept_blocks_.Insert(block.first_page)) PrepareNextBlocks(block);
    if (is_swept || !image_->CanPromoteBlock(block) ||
        expected_blocks_.Contains(block.first_page)) {
      PrepareBlock(block);
    }
  });
}

void SharedImage::PrepareNextBlocks(PageRange block) {
  const bool is_sequential = std::ranges::any_of(
      recent_block_ends_,
      [&](const std::atomic<PageIndex>& end) { return end == block.first_page; });
  recent_block_ends_[swept_blocks_.GetSize() % recent_block_ends_.size()] = block.GetEnd();
  for (uint64_t index = 0; is_sequential && index < kLookaheadBlockCount; ++index) {
    block.first_page = block.GetEnd();
    if (image_->CanPromoteBlock(block) && expected_blocks_.Insert(block.first_page)) {
      preparation_pool_.SubmitFunction([this, block] { PrepareBlock(block); }, /*is_urgent=*/true);
    }
  }
}

void SharedImage::PrepareBlock(PageRange block) {
  if (prepared_blocks_.Insert(block.first_page)) {
    const bool has_room = context_.cache.PrepareBlock();
    if (image_->GetIndex().GetServedPages().Count(block) > 0) EvictServedBlocks(block, has_room);
  }
  if (image_->CanPromoteBlock(block)) image_->PromoteBlock(block);
}

void SharedImage::EvictServedBlocks(PageRange new_block, bool has_room) {
  const absl::MutexLock lock(&eviction_mutex_);
  // Admission does not count these pages, so they leave most free memory to the clones.
  const uint64_t max_bytes =
      std::min(context_.options.cache_limit_bytes, context_.options.memory_limit_bytes / 8);
  const size_t max_count = std::max(
      kMinServedBlockCount, has_room ? max_bytes / kHugePageSize : served_blocks_.size() * 7 / 8);
  const auto is_evictable = [this, is_standby = standby_count_ > 0](PageIndex page) {
    return image_->GetIndex().GetServedPages().Contains(page) &&
           (!is_standby || image_->GetIndex().IsExcludedFromStandby(page));
  };
  served_blocks_.push_back(new_block);
  for (; served_blocks_.size() > max_count; served_blocks_.pop_front()) {
    prepared_blocks_.Erase(served_blocks_.front().first_page);
    VisitRuns(served_blocks_.front(), is_evictable, [&](PageRange run) {
      evicted_pages_.Insert(run);
      context_.counters.evicted_pages += image_->EvictPages(run);
    });
  }
}

// A listener that is added later finds the pages present.
void SharedImage::PublishPages(PageRange range) {
  VisitBlocks(range, [&](PageRange block) {
    // Concurrent writers may each have found too few pages in PrepareBlocks.
    if (image_->GetPresentPages().Count(block) >= kMinSweptPageCount) PrepareBlock(block);
  });
  {
    const absl::ReaderMutexLock lock(&listener_mutex_);
    for (Listener* listener : listeners_) listener->DeliverPages(range);
  }
  if (disk_file_ != nullptr && disk_file_->GetPages().Count(range) < range.page_count) {
    context_.disk_cache.RequestWrite(image_->GetIndex().CountMemoryPages(range));
  }
}

void SharedImage::ChangeStandbyCount(int difference) {
  const absl::MutexLock lock(&eviction_mutex_);
  standby_count_ += difference;
}

PageSet SharedImage::GetLocalPages() const {
  PageSet pages = image_->GetPresentPages();
  if (disk_file_ == nullptr) return pages;
  for (const PageRange run : disk_file_->GetPages().ListRuns()) pages.InsertUnshared(run);
  return pages;
}

void SharedImage::RequestDiskPages(PageRange range) {
  if (disk_file_ == nullptr) return;
  const auto request_run = [&](PageRange run) {
    const auto [first_index, end_index] = disk_file_->GetGeometry().FindBlocks(run);
    for (uint64_t index = first_index; index < end_index; ++index) {
      if (!requested_disk_blocks_.Insert(index)) continue;
      disk_pool_.SubmitFunction(
          [this, index] {
            requested_disk_blocks_.Erase(index);
            LoadDiskBlock(index);
          },
          /*is_urgent=*/true);
    }
  };
  VisitMemberRuns(range, disk_file_->GetPages(), request_run);
}

void SharedImage::LoadDiskPages(PageRange range) {
  if (disk_file_ == nullptr) return;
  const auto [first_index, end_index] = disk_file_->GetGeometry().FindBlocks(range);
  for (uint64_t index = first_index; index < end_index; ++index) LoadDiskBlock(index);
}

void SharedImage::LoadDiskBlock(uint64_t block_index) {
  const auto store_pages = [&](ConstPageSpan pages, std::span<const PageDigest> digests) {
    VisitBlocks(pages.GetRange(), [&](PageRange block) {
      if (disk_file_->GetPages().Count(block) >= kMinSweptPageCount ||
          !image_->CanPromoteBlock(block)) {
        PrepareBlock(block);
      }
    });
    context_.counters.disk_read_pages += image_->WritePages(pages, digests);
    PublishPages(pages.GetRange());
  };
  for (const PageRange run :
       disk_file_->ReadBlock(block_index, image_->GetPresentPages(), store_pages)) {
    context_.counters.damaged_pages += run.page_count;
    const absl::ReaderMutexLock lock(&listener_mutex_);
    for (Listener* listener : listeners_) listener->RefetchPages(run);
  }
}

std::shared_ptr<SharedImage> SharedImageTable::AcquireImage(
    const std::shared_ptr<HostImage>& image, std::shared_ptr<CachedImageFile> disk_file,
    PagerContext& context) {
  const absl::MutexLock lock(&mutex_);
  // One that is being destroyed can still write and evict pages, of which it would tell nobody.
  while (images_.contains(image.get())) {
    if (auto shared_image = images_[image.get()].lock()) return shared_image;
    image_destroyed_.WaitUntil(mutex_, TimePoint::max());
  }
  const auto destroy_image = [this, key = image.get()](const SharedImage* shared_image) {
    delete shared_image;
    const absl::MutexLock erase_lock(&mutex_);
    images_.erase(key);
    image_destroyed_.NotifyAll();
  };
  std::shared_ptr<SharedImage> shared_image(new SharedImage(image, std::move(disk_file), context),
                                            destroy_image);
  images_[image.get()] = shared_image;
  return shared_image;
}

}  // namespace flockfork
