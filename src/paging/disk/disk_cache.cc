#include "paging/disk/disk_cache.h"

#include <spdlog/spdlog.h>

#include <map>

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// Bounds the page cache, and the delay of other files' fsync calls on the same disk.
constexpr uint64_t kMaxUnflushedBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxStepPageCount = (uint64_t{32} << 20) / kPageSize;
constexpr Duration kFlushDelay = 500ms;
constexpr Duration kSpaceCheckInterval = 2s;
// A transfer lasts while it delivers 8 MiB/s, and is large from 256 MiB on.
constexpr Duration kTransferCheckInterval = 500ms;
constexpr uint64_t kMinIntervalPageCount = (uint64_t{4} << 20) / kPageSize;
constexpr uint64_t kMinLargeTransferPageCount = (uint64_t{256} << 20) / kPageSize;

}  // namespace

DiskCache::DiskCache(const PagerOptions& options, PagingCounters& counters)
    : options_(options), counters_(counters) {
  std::multimap<fs::file_time_type, fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(options.disk_cache_directory, error); entry != fs::end(entry);
       entry.increment(error)) {
    paths.emplace(entry->last_write_time(error), entry->path());
  }
  const absl::MutexLock lock(&mutex_);
  for (const auto& [use_time, path] : paths) {
    auto file = CachedImageFile::Open(path);
    if (file.ok() && options.is_reuse_enabled && (*file)->GetPages().GetSize() > 0) {
      entries_.push_front({.file = *std::move(file)});
    } else {
      fs::remove(path, error);
    }
  }
  if (!entries_.empty()) thread_.RequestStep();
}

std::shared_ptr<CachedImageFile> DiskCache::OpenFile(
    const GenerationConfig& config, const std::shared_ptr<const HostImage>& image) {
  if (!config.is_stored || !options_.is_reuse_enabled || options_.disk_cache_directory.empty() ||
      options_.disk_cache_limit_bytes == 0) {
    return nullptr;
  }
  const absl::MutexLock lock(&mutex_);
  auto entry = std::ranges::find(entries_, config.image_id, [](const Entry& other) {
    return other.file->GetHeader().image_id();
  });
  if (entry == entries_.end()) {
    proto::ImageFileHeader header;
    header.set_image_id(config.image_id);
    *header.mutable_layout() = config.layout;
    header.set_owner_uid(config.owner_uid);
    header.set_affinity_key(config.affinity_key);
    entry = entries_.insert(
        entry, {.file = CachedImageFile::Create(options_.disk_cache_directory, std::move(header))});
  } else if (const proto::ImageFileHeader& header = entry->file->GetHeader();
             header.owner_uid() != config.owner_uid ||
             header.layout().SerializeAsString() != config.layout.SerializeAsString()) {
    return nullptr;
  }
  entries_.splice(entries_.begin(), entries_, entry);
  entry->image = image;
  entry->is_newly_used = true;
  thread_.RequestStep();
  return entry->file;
}

void DiskCache::RemoveImage(const std::string& image_id) {
  std::shared_ptr<CachedImageFile> file;
  {
    const absl::MutexLock lock(&mutex_);
    for (const Entry& entry : entries_) {
      if (entry.file->GetHeader().image_id() == image_id) file = entry.file;
    }
  }
  RemoveFile(file);
}

// The entry goes last, or this could delete the file of its successor.
void DiskCache::RemoveFile(const std::shared_ptr<CachedImageFile>& file) {
  if (file == nullptr) return;
  file->DeleteFile();
  const absl::MutexLock lock(&mutex_);
  entries_.remove_if([&](const Entry& entry) { return entry.file == file; });
}

std::shared_ptr<CachedImageFile> DiskCache::GetOldestFile() const {
  const absl::MutexLock lock(&mutex_);
  return entries_.empty() ? nullptr : entries_.back().file;
}

std::vector<ResidentImage> DiskCache::ListImages() const {
  std::vector<ResidentImage> images;
  const absl::MutexLock lock(&mutex_);
  for (const Entry& entry : entries_) {
    const proto::ImageFileHeader& header = entry.file->GetHeader();
    images.push_back({.owner_uid = header.owner_uid(),
                      .affinity_key = header.affinity_key(),
                      .image_id = header.image_id(),
                      .resident_bytes = entry.file->GetPages().GetSize() * kPageSize});
  }
  return images;
}

uint64_t DiskCache::GetUsedBytes() const {
  uint64_t page_count = 0;
  const absl::MutexLock lock(&mutex_);
  for (const Entry& entry : entries_) {
    // Each block with a page also has a page of digests.
    const uint64_t data_count = entry.file->GetPages().GetSize();
    page_count += data_count + std::min(data_count, entry.file->GetGeometry().GetBlockCount());
  }
  return page_count * kPageSize;
}

uint64_t DiskCache::ReadAvailableBytes() const {
  return options_.read_available_disk_bytes == nullptr ? UINT64_MAX
                                                       : options_.read_available_disk_bytes();
}

// Pages arrive in random order, so early writes are small and repeat each block's digests. They
// also take the CPU time that limits the transfer. See journal/replica-pages.md.
bool DiskCache::IsInLargeTransfer() {
  if (const TimePoint now = Clock::now(); now >= next_transfer_check_time_) {
    next_transfer_check_time_ = now + kTransferCheckInterval;
    const uint64_t page_count = arrived_page_count_.exchange(0);
    transfer_page_count_ =
        page_count >= kMinIntervalPageCount ? transfer_page_count_ + page_count : 0;
  }
  return transfer_page_count_ >= kMinLargeTransferPageCount;
}

TimePoint DiskCache::RunStep() {
  // Results and job files take precedence. MakeRoom stops at twice this margin.
  while (GetUsedBytes() > options_.disk_cache_limit_bytes ||
         GetUsedBytes() / 2 > ReadAvailableBytes()) {
    RemoveFile(GetOldestFile());
  }
  if (IsInLargeTransfer()) return next_transfer_check_time_;
  std::vector<Entry> entries;
  {
    const absl::MutexLock lock(&mutex_);
    entries.assign(entries_.begin(), entries_.end());
    for (Entry& entry : entries_) entry.is_newly_used = false;
  }
  uint64_t total_count = 0;
  for (const Entry& entry : entries) {
    const uint64_t page_count = WriteNewPages(entry);
    total_count += page_count;
    if (page_count == 0 && !entry.is_newly_used) continue;
    if (std::ranges::count(unflushed_files_, entry.file) == 0)
      unflushed_files_.push_back(entry.file);
    last_write_time_ = Clock::now();
  }
  unflushed_bytes_ += total_count * kPageSize;
  if (unflushed_bytes_ >= kMaxUnflushedBytes || Clock::now() >= last_write_time_ + kFlushDelay) {
    for (const auto& file : std::exchange(unflushed_files_, {})) file->FlushFile();
    unflushed_bytes_ = 0;
  }
  if (total_count >= kMaxStepPageCount) return Clock::now();
  if (!unflushed_files_.empty()) return last_write_time_ + kFlushDelay;
  return entries.empty() ? TimePoint::max() : Clock::now() + kSpaceCheckInterval;
}

uint64_t DiskCache::WriteNewPages(const Entry& entry) {
  const std::shared_ptr<const HostImage> image = entry.image.lock();
  if (image == nullptr) return 0;
  CachedImageFile& file = *entry.file;
  const PageIndex end = image->GetIndex().GetAllPages().GetEnd();
  uint64_t total_count = 0;
  for (PageIndex page = 0; page < end && total_count < kMaxStepPageCount;) {
    const uint64_t word_index = page / PageSet::kWordBits;
    const uint64_t new_pages =
        image->GetPresentPages().GetWord(word_index) & ~file.GetPages().GetWord(word_index);
    if (new_pages == 0) {
      page += PageSet::kWordBits;
      continue;
    }
    if (!MakeRoom(file)) break;
    const auto page_count = file.WriteBlock(
        file.GetGeometry().FindBlocks({page + std::countr_zero(new_pages), 1}).first, *image);
    if (!page_count.ok()) {
      spdlog::info("dropping an image from the disk cache: {}", page_count.status().ToString());
      RemoveFile(entry.file);
      break;
    }
    total_count += *page_count;
    counters_.disk_written_pages += *page_count;
  }
  return total_count;
}

bool DiskCache::MakeRoom(const CachedImageFile& file) {
  while (GetUsedBytes() + 2 * sizeof(ImageFileBlock) >
         std::min(options_.disk_cache_limit_bytes, ReadAvailableBytes())) {
    const std::shared_ptr<CachedImageFile> oldest_file = GetOldestFile();
    if (oldest_file == nullptr || oldest_file.get() == &file) return false;
    RemoveFile(oldest_file);
  }
  return true;
}

}  // namespace flockfork
