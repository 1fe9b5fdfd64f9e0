#include "files/view/disk_guard.h"

#include <absl/strings/strip.h>
#include <fcntl.h>

#include <algorithm>
#include <map>
#include <set>

#include "files/disk_space_watch.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kSampleInterval = 10ms;
// A writer is killed if this many further samples at the current rate would reach the threshold.
constexpr uint64_t kLookaheadSampleCount = 8;
constexpr uint64_t kMaxLookaheadMarginCount = 4;
constexpr int kMaxScanCount = 3;

// The layers do not list these files.
uint64_t MeasureUnlinkedFiles(const DiskGuard::Writer& writer) {
  std::set<uint64_t> inodes;
  uint64_t size_bytes = 0;
  for (const pid_t pid : writer.list_processes()) {
    for (const int fd : ListProcDirectory(pid, "fd").value_or(std::vector<int>())) {
      const std::string name = absl::StrCat("fd/", fd);
      const std::string target = ReadProcLink(pid, name).value_or("");
      absl::string_view path = target;
      struct statx status {};
      if (absl::ConsumeSuffix(&path, " (deleted)") && !absl::StartsWith(path, "/memfd:") &&
          writer.view->IsPrivatePath(std::string(path)) &&
          statx(AT_FDCWD, GetProcPath(pid, name).c_str(), AT_STATX_DONT_SYNC,
                STATX_INO | STATX_BLOCKS, &status) == 0 &&
          inodes.insert(status.stx_ino).second) {
        size_bytes += status.stx_blocks * S_BLKSIZE;
      }
    }
  }
  return size_bytes;
}

// A scan ends early if the process deletes an entry meanwhile.
uint64_t MeasureLinkedFiles(const PrivateLayers& layers) {
  uint64_t max_size_bytes = 0;
  for (int scan_count = 0; scan_count < kMaxScanCount; ++scan_count) {
    uint64_t size_bytes = 0;
    const absl::Status status = layers.VisitEntries([&](const PrivateLayers::Entry& entry) {
      size_bytes +=
          entry.status.st_blocks * S_BLKSIZE / std::max<nlink_t>(entry.status.st_nlink, 1);
      return absl::OkStatus();
    });
    max_size_bytes = std::max(max_size_bytes, size_bytes);
    if (status.ok()) break;
  }
  return max_size_bytes;
}

}  // namespace

std::shared_ptr<void> DiskGuard::AddWriter(Writer writer) {
  if (!writer.view->layers.IsOnDisk()) return nullptr;
  absl::ReleasableMutexLock lock(&mutex_);
  const auto entry = writers_.insert(writers_.end(), std::move(writer));
  lock.Release();
  thread_.RequestStep();
  return {nullptr, [this, entry](void*) {
            const absl::MutexLock removal_lock(&mutex_);
            writers_.erase(entry);
          }};
}

TimePoint DiskGuard::CheckFreeSpace() {
  struct statvfs space {};
  const bool has_sample = statvfs(layer_directory_.c_str(), &space) == 0;
  const absl::MutexLock lock(&mutex_);
  const bool has_several_parents = std::ranges::any_of(
      writers_, [this](const Writer& writer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        return writer.parent != writers_.front().parent;
      });
  if (!has_sample || !has_several_parents) {
    previous_free_bytes_ = 0;
    searched_headroom_bytes_ = UINT64_MAX;
    return has_several_parents ? Clock::now() + kSampleInterval : TimePoint::max();
  }
  const uint64_t margin_bytes = GetFullDiskMargin(space);
  const uint64_t free_bytes = space.f_bavail * space.f_frsize;
  const uint64_t written_bytes =
      std::max(std::exchange(previous_free_bytes_, free_bytes), free_bytes) - free_bytes;
  const uint64_t headroom_bytes = free_bytes - std::min(free_bytes, margin_bytes);
  searched_headroom_bytes_ = std::max(searched_headroom_bytes_, headroom_bytes);
  // A killed writer keeps its space for a while, during which small writes must kill no other.
  const uint64_t threshold_bytes = std::min(margin_bytes, searched_headroom_bytes_ / 2);
  // One allocation, or one late sample, is no rate.
  const uint64_t sustained_bytes =
      std::min(std::exchange(previous_written_bytes_, written_bytes), written_bytes);
  const uint64_t lookahead_bytes =
      std::min(kLookaheadSampleCount * sustained_bytes, kMaxLookaheadMarginCount * margin_bytes);
  if (written_bytes > 0 && headroom_bytes < threshold_bytes + lookahead_bytes) {
    KillLargestWriter(/*min_user_bytes=*/margin_bytes);
    searched_headroom_bytes_ = headroom_bytes;
    previous_free_bytes_ = 0;  // The writer has continued during the search.
  }
  return Clock::now() + kSampleInterval;
}

void DiskGuard::KillLargestWriter(uint64_t min_user_bytes) {
  struct UserUsage {
    uint64_t total_bytes = 0;
    uint64_t largest_bytes = 0;
    Writer* largest_writer = nullptr;
  };
  std::map<uid_t, UserUsage> usages;
  for (Writer& writer : writers_) {
    if (writer.is_killed) continue;
    const uint64_t size_bytes =
        MeasureLinkedFiles(writer.view->layers) + MeasureUnlinkedFiles(writer);
    UserUsage& usage = usages[writer.uid];
    usage.total_bytes += size_bytes;
    if (size_bytes >= usage.largest_bytes) usage = {usage.total_bytes, size_bytes, &writer};
  }
  UserUsage largest;
  for (const auto& [uid, usage] : usages) {
    if (usage.total_bytes > largest.total_bytes) largest = usage;
  }
  if (largest.largest_writer == nullptr || largest.total_bytes < min_user_bytes) return;
  largest.largest_writer->is_killed = true;
  // Aborted, since another host can have room.
  largest.largest_writer->kill_processes(absl::AbortedError(absl::StrFormat(
      "the disk of the host's data_directory is almost full, and this process has written the most "
      "to it (%d MiB); write large files to a shared file system or to scratch space",
      largest.largest_bytes >> 20)));
}

}  // namespace flockfork
