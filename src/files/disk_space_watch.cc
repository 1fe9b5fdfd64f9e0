#include "files/disk_space_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statvfs.h>

#include <atomic>
#include <map>

#include "base/step_thread.h"
#include "base/unique_fd.h"
#include "checkpoint/files/file_writers.h"

namespace flockfork {
namespace {

// XFS refuses a write while 4 MiB are free. The rest is for what is written and deleted between two
// samples.
constexpr uint64_t kMarginBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxMarginDivisor = 16;  // Of the disk's size.
constexpr off_t kQuotaMarginBytes = off_t{8} << 20;
constexpr Duration kSampleInterval = 10ms;
constexpr uint64_t kSamplesPerQuotaSample = 10;  // It allocates space.

std::atomic<uint64_t> full_disk_count = 0;

bool IsFull(const struct statvfs& space) {
  return space.f_bavail * space.f_frsize < GetFullDiskMargin(space) ||
         (space.f_files != 0 && space.f_favail == 0);
}

class DiskSampler {
 public:
  static DiskSampler& GetInstance() {
    static auto* const instance = new DiskSampler;
    return *instance;
  }

  void AddWatches(const std::filesystem::path& path, int count) {
    {
      const absl::MutexLock lock(&mutex_);
      if ((watch_counts_[path] += count) == 0) watch_counts_.erase(path);
    }
    if (count > 0) thread_.RequestStep();
  }

 private:
  TimePoint SampleDisks() {
    absl::ReleasableMutexLock lock(&mutex_);
    const std::map<std::filesystem::path, int> watch_counts = watch_counts_;
    lock.Release();
    const bool samples_quotas = ++sample_count_ % kSamplesPerQuotaSample == 0;
    for (const auto& [path, count] : watch_counts) {
      SampleDiskSpace(path);
      if (samples_quotas)
        SampleSubvolumeQuota(UniqueFd(open(path.c_str(), O_PATH | O_CLOEXEC)).Get());
    }
    return watch_counts.empty() ? TimePoint::max() : Clock::now() + kSampleInterval;
  }

  absl::Mutex mutex_;
  std::map<std::filesystem::path, int> watch_counts_ ABSL_GUARDED_BY(mutex_);
  uint64_t sample_count_ = 0;  // Used only by thread_.
  StepThread thread_{"ff-disk-space", [this] { return SampleDisks(); }};
};

}  // namespace

uint64_t GetFullDiskMargin(const struct statvfs& space) {
  return std::min(kMarginBytes, space.f_blocks * space.f_frsize / kMaxMarginDivisor);
}

uint64_t GetFullDiskCount() { return full_disk_count; }

void SampleDiskSpace(int fd) {
  if (struct statvfs space{}; fstatvfs(fd, &space) != 0 || IsFull(space)) ++full_disk_count;
}

void SampleDiskSpace(const std::filesystem::path& path) {
  if (struct statvfs space{}; statvfs(path.c_str(), &space) == 0 && IsFull(space)) {
    ++full_disk_count;
  }
}

void SampleSubvolumeQuota(int directory_fd) {
  if (GetFileSystemType(directory_fd) != BTRFS_SUPER_MAGIC) return;
  const UniqueFd file(openat(directory_fd, ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const bool has_room = file.IsValid() && fallocate(file.Get(), 0, 0, kQuotaMarginBytes) == 0;
  if (!has_room && (errno == EDQUOT || errno == ENOSPC)) ++full_disk_count;
}

std::shared_ptr<void> WatchDiskSpace(const std::filesystem::path& path) {
  DiskSampler::GetInstance().AddWatches(path, 1);
  return {nullptr, [path](void*) { DiskSampler::GetInstance().AddWatches(path, -1); }};
}

}  // namespace flockfork
