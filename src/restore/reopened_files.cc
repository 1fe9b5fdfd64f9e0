#include "restore/reopened_files.h"

#include <thread>

#include "checkpoint/files/checked_source.h"

namespace flockfork {
namespace {

// A short outage of a file server must not fail a clone.
constexpr Duration kServerTimeout = 60s;
constexpr Duration kRetryInterval = 100ms;

constexpr int64_t kMaxChangingFileAgeUs = int64_t{3600} * 1'000'000;
// Reads of a served file are slower.
constexpr uint64_t kMaxChangingFileBytes = uint64_t{256} << 20;

// Returns null if a write to the file could go unnoticed.
std::shared_ptr<ByteSource> OpenCheckedSource(int fd, const proto::OpenFile::RegularFile& file,
                                              uid_t uid) {
  const absl::StatusOr<std::shared_ptr<SourceFile>> source = SourceFile::Open(fd, file.path());
  // The identity is read again, because the checks start from the state that Open has found.
  const absl::StatusOr<proto::FileIdentity> current_identity = GetFileIdentity(fd);
  if (!source.ok() || (*source)->IsVolatile() || !current_identity.ok() ||
      current_identity->SerializeAsString() != file.identity().SerializeAsString()) {
    return nullptr;
  }
  return MakeCheckedSource(*source, *source, uid);
}

}  // namespace

bool ReopenedFiles::AddFile(int fd, const proto::OpenFile::RegularFile& file, uid_t uid) {
  const std::string identity = file.identity().SerializeAsString();
  if (sources_by_identity_.contains(identity)) return true;
  std::shared_ptr<ByteSource> source = OpenCheckedSource(fd, file, uid);
  if (source == nullptr) return false;
  sources_by_identity_[identity] = std::move(source);
  return true;
}

absl::Status ReopenedFiles::CheckUnchanged() const {
  for (const auto& [identity, source] : sources_by_identity_) {
    const TimePoint deadline = Clock::now() + kServerTimeout;
    absl::Status status = source->ReadBytes(0, {});
    for (; absl::IsUnavailable(status) && Clock::now() < deadline;
         status = source->ReadBytes(0, {})) {
      std::this_thread::sleep_for(kRetryInterval);
    }
    FF_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

bool IsLikelyToChange(const proto::OpenFile::RegularFile& file) {
  const int64_t age_us =
      GetUnixMicroseconds() - static_cast<int64_t>(file.modification_time_ns() / 1000);
  return age_us < kMaxChangingFileAgeUs && file.contents().size_bytes() <= kMaxChangingFileBytes;
}

void ServedFilePages::AddHostFile(int fd, const proto::OpenFile::RegularFile& file, uid_t uid) {
  const proto::FileContents& contents = file.contents();
  if (contents.size_bytes() == 0) return;
  HostFile host_file{contents.first_page(), OpenCheckedSource(fd, file, uid)};
  const absl::MutexLock lock(&mutex_);
  files_by_end_page_[contents.first_page() +
                     RoundUp(contents.size_bytes(), kPageSize) / kPageSize] = std::move(host_file);
}

ServedFilePages::HostFile ServedFilePages::FindHostFile(PageRange pages) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = files_by_end_page_.lower_bound(pages.GetEnd());
  if (entry == files_by_end_page_.end() || entry->second.first_page > pages.first_page) return {};
  return entry->second;
}

absl::Status ServedFilePages::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  const HostFile file = FindHostFile({first_page, destination.size() / kPageSize});
  if (file.bytes != nullptr &&
      file.bytes->ReadBytes((first_page - file.first_page) * kPageSize, destination).ok()) {
    return absl::OkStatus();
  }
  return image_->ReadPages(first_page, destination);
}

}  // namespace flockfork
