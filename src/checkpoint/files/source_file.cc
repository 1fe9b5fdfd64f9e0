#include "checkpoint/files/source_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "base/time.h"
#include "process/kernel_time.h"
#include "process/tracee.h"

namespace flockfork {
namespace {

constexpr int64_t kFineTimestampResolutionUs = 20'000;  // Two ticks of the slowest kernel clock.
constexpr int64_t kCoarseTimestampResolutionUs = 2'000'000;

// Linux writes a dirty page back after 35 s. The rest allows for the clocks of two machines.
constexpr int64_t kRemoteWritebackDelayUs = 60'000'000;

// A smaller file in memory is copied, because a user has only 128 inotify instances by default.
constexpr uint64_t kMinWatchedBytes = uint64_t{4} << 20;

// `sync_flag` is a flag of statx(2). With AT_STATX_FORCE_SYNC, a network file system bypasses its
// attribute cache.
absl::StatusOr<struct statx> ReadAttributes(const SourceFile& file, int sync_flag) {
  struct statx attributes {};
  if (statx(file.GetFd(), "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &attributes) != 0) {
    return MakeErrnoError("statx of %s failed", file.GetPath());
  }
  return attributes;
}

bool IsSameTime(const statx_timestamp& left, const timespec& right) {
  return left.tv_sec == right.tv_sec && left.tv_nsec == right.tv_nsec;
}

// Whether another write could leave the change time as it is.
bool IsRecent(const timespec& change_time) {
  const int64_t age_us = GetUnixMicroseconds() - ToNanoseconds(change_time) / 1000;
  return std::abs(age_us) <
         (change_time.tv_nsec == 0 ? kCoarseTimestampResolutionUs : kFineTimestampResolutionUs);
}

}  // namespace

absl::StatusOr<std::shared_ptr<SourceFile>> SourceFile::Open(int fd, std::string path) {
  std::shared_ptr<SourceFile> file(new SourceFile);
  file->path_ = std::move(path);
  // The guest's own description would keep its locks alive. It is the fallback where the file
  // system denies root access.
  file->fd_ = ReopenFile(fd, O_RDONLY | O_NONBLOCK);
  const bool is_reopened = file->fd_.IsValid();
  if (!is_reopened) file->fd_.Reset(fcntl(fd, F_DUPFD_CLOEXEC, 0));
  if (!file->fd_.IsValid()) return MakeErrnoError("opening %s failed", file->path_);
  if (HidesAttributes(file->GetFd()) && ReadFileStatus(file->GetFd(), file->status_)) {
    file->has_hidden_attributes_ = file->is_volatile_ = true;
    return file;
  }
  FF_RETURN_IF_ERROR(ReadAttributes(*file, AT_STATX_FORCE_SYNC).status());  // Refreshes the cache.
  if (fstat(file->GetFd(), &file->status_) != 0) {
    return MakeErrnoError("fstat of %s failed", file->path_);
  }
  file->file_system_kind_ = GetFileSystemKind(file->GetFd());
  if (file->file_system_kind_ == FileSystemKind::kLocal && is_reopened) {
    file->modification_watch_.emplace(file->GetFd());
  }
  const auto may_have_writers = [&] {
    return MayHaveHiddenWriters(file->GetFd(), file->file_system_kind_, is_reopened);
  };
  file->is_volatile_ = IsRecent(file->status_.st_ctim) || may_have_writers();
  if (!file->is_volatile_ && file->file_system_kind_ == FileSystemKind::kInMemory) {
    if (file->GetSize() >= kMinWatchedBytes) file->watch_ = WriterWatch::Create(file->GetFd());
    // A writer may have opened the file just before the watch began.
    file->is_volatile_ = file->watch_ == nullptr || may_have_writers();
  }
  const int64_t file_system_type = file->IsRemote() ? 0 : GetFileSystemType(file->GetFd());
  file->is_on_overlay_ = file_system_type == OVERLAYFS_SUPER_MAGIC;
  // On hugetlbfs, the page map does not tell a migrating private page from a page of the file.
  if (!file->is_volatile_ && !file->IsRemote() && is_reopened &&
      file_system_type != HUGETLBFS_MAGIC) {
    file->version_ =
        FileVersion::Create(file->GetFd(), file->status_, file->file_system_kind_, file->watch_);
  }
  return file;
}

// close(2) waits for the server too.
SourceFile::~SourceFile() {
  if (IsRemote()) std::thread([fd = std::move(fd_)] {}).detach();
}

bool SourceFile::MayHaveRemoteWriter() const {
  return IsRemote() && std::abs(GetUnixMicroseconds() - ToNanoseconds(status_.st_ctim) / 1000) <
                           kRemoteWritebackDelayUs;
}

// Whether a new change time can stem from a write. Nothing shows the writers of a remote file.
bool SourceFile::MayBeModified() const {
  if (modification_watch_.has_value()) return modification_watch_->MayBeModified();
  return watch_ == nullptr || watch_->HasSeenWriter();
}

bool SourceFile::IsMemoryObject() const {
  // Every JVM maps a file with performance counters, which it deletes at its exit.
  return status_.st_nlink == 0 || path_.starts_with("/dev/shm/") ||
         path_.starts_with("/tmp/hsperfdata_");
}

absl::Status SourceFile::CheckUnchanged(AttributeCache cache) const {
  if (watch_ != nullptr && watch_->HasSeenWriter()) {
    return absl::DataLossError(absl::StrFormat(
        "%s, which the parent had mapped or open, was opened for writing after the fork", path_));
  }
  const int sync_flag = cache == AttributeCache::kUse ? AT_STATX_DONT_SYNC : AT_STATX_FORCE_SYNC;
  FF_ASSIGN_OR_RETURN(const struct statx current, ReadAttributes(*this, sync_flag));
  const bool is_remote_file_unlinked = IsRemote() && current.stx_nlink != status_.st_nlink;
  // Renaming and unlinking set only the change time, and so does a write by `cp -p`.
  if (current.stx_size == GetSize() && IsSameTime(current.stx_mtime, status_.st_mtim) &&
      (IsSameTime(current.stx_ctime, status_.st_ctim) || !MayBeModified() ||
       is_remote_file_unlinked)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(
      absl::StrFormat("%s, which the parent had mapped or open, changed after the fork", path_));
}

std::vector<AddressRange> SourceFile::FindDataRanges(AddressRange range) const {
  // lseek(2) must not move the offset of a description that the guest shares.
  const UniqueFd file = ReopenFile(GetFd(), O_RDONLY | O_NONBLOCK);
  std::vector<AddressRange> ranges;
  for (uint64_t offset = range.address; offset < range.GetEnd(); offset = ranges.back().GetEnd()) {
    const off_t data_offset = lseek(file.Get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) break;
    const off_t hole_offset = lseek(file.Get(), data_offset, SEEK_HOLE);
    if (data_offset < 0 || hole_offset <= data_offset) return {range};
    const uint64_t start = RoundDown(data_offset, kPageSize);
    if (start >= range.GetEnd()) break;
    ranges.push_back({start, std::min(RoundUp(hole_offset, kPageSize), range.GetEnd()) - start});
  }
  return ranges;
}

absl::Status SourceFile::ReadBytes(uint64_t offset, std::span<std::byte> destination) {
  const size_t size_bytes = std::min(destination.size(), GetSize() - std::min(offset, GetSize()));
  if (ReadAvailableBytes(GetFd(), offset, destination.first(size_bytes)) != size_bytes) {
    return absl::DataLossError(
        absl::StrFormat("reading %d bytes at offset %d of %s failed", size_bytes, offset, path_));
  }
  std::ranges::fill(destination.subspan(size_bytes), std::byte{0});
  const uint64_t tail_offset = offset + size_bytes;
  const uint64_t tail_end = std::min(offset + destination.size(), RoundUp(GetSize(), kPageSize));
  if (tail_offset >= tail_end || !IsMemoryObject() || IsRemote()) return absl::OkStatus();
  return ReadLastPage(tail_offset, destination.subspan(size_bytes, tail_end - tail_offset));
}

absl::Status SourceFile::ReadLastPage(uint64_t offset, std::span<std::byte> destination) const {
  void* const page = mmap(nullptr, kPageSize, PROT_READ, MAP_SHARED, GetFd(),
                          static_cast<off_t>(RoundDown(offset, kPageSize)));
  if (page == MAP_FAILED) return MakeErrnoError("mapping the last page of %s failed", path_);
  // A direct access would raise SIGBUS after a truncation.
  absl::Status status =
      Tracee(gettid()).ReadMemory(reinterpret_cast<uint64_t>(page) + offset % kPageSize,
                                  destination.data(), destination.size());
  munmap(page, kPageSize);
  return status;
}

}  // namespace flockfork
