// The part of ImageCache that takes over the images of an earlier daemon.
#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include "paging/cache/image_cache.h"

namespace flockfork {
namespace {

// The clones of a daemon that has ended are being killed.
constexpr Duration kCloneExitTimeout = 5s;
constexpr Duration kLockRetryInterval = 5ms;

bool WaitForLock(const BackingFile& file, TimePoint deadline) {
  while (!file.AcquireFileLock()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return true;
}

}  // namespace

ImageCache::ImageCache(const PagerOptions& options, PagingCounters& counters)
    : options_(options), counters_(counters) {
  const absl::MutexLock lock(&mutex_);
  directory_.Reset(fcntl(options.image_file_system_fd, F_DUPFD_CLOEXEC, 0));
  if (!directory_.IsValid()) return;
  for (ImageRecord::Survivor& survivor : ImageRecord::OpenSurvivors(directory_.Get())) {
    Entry entry = MakeEntry(survivor.header, std::move(survivor.record));
    const ImageRecord& record = entry.image->GetRecord();
    const bool needs_file = entry.image->GetMappedExtents().GetPages().GetSize() > 0;
    entry.file = BackingFile::Open(directory_.Get(), record.GetBackingFileName()).value_or(nullptr);
    if (!options.is_reuse_enabled || needs_file != (entry.file != nullptr) ||
        !entry.image->AttachFile(entry.file, HostImage::FileAccess::kWritable).ok()) {
      record.Unlink();
      continue;
    }
    entry.is_unverified = true;
    entry.frequency.AddUse(Clock::now());
    image_count_ = std::max(image_count_, entry.sequence_number);
    entries_.push_back(std::move(entry));
  }
  if (!entries_.empty()) verification_thread_ = std::jthread([this] { VerifyImages(); });
}

void ImageCache::VerifyImages() {
  pthread_setname_np(pthread_self(), "ff-verify");
  const TimePoint lock_deadline = Clock::now() + kCloneExitTimeout;
  const absl::MutexLock lock(&mutex_);
  while (true) {
    const auto entry = std::ranges::find_if(entries_, &Entry::is_unverified);
    if (entry == entries_.end()) return;
    // Nothing else changes or removes an unverified entry's image and file.
    HostImage& image = *entry->image;
    const BackingFile* file = entry->file.get();
    mutex_.Unlock();
    if (file == nullptr || WaitForLock(*file, lock_deadline)) {
      const TimePoint start_time = Clock::now();
      const uint64_t damaged_count = image.RecoverPages();
      counters_.damaged_pages += damaged_count;
      counters_.recovered_pages += image.GetPresentPages().GetSize();
      spdlog::info("verified an earlier daemon's image: intact_pages={} damaged_pages={} ms={}",
                   image.GetPresentPages().GetSize(), damaged_count,
                   ToMicroseconds(Clock::now() - start_time) / 1000);
    }
    mutex_.Lock();
    entry->is_unverified = false;
    entry->open_count = 0;
    RemoveObsoleteImages();
    EnforceLimits(MeasureUsage());
    image_verified_.NotifyAll();
    pressure_thread_.RequestStep();
    maintenance_thread_.RequestStep();
  }
}

}  // namespace flockfork
