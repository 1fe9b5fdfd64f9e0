#include "genomics/lanes/stored_lane.h"

#include <algorithm>

#include "base/glob.h"
#include "storage/location.h"
#include "storage/url.h"

namespace flockfork {
namespace {

class StoredLane : public LaneFile {
 public:
  StoredLane(const proto::Location& location, std::function<StorageAccess()> get_access)
      : LaneFile(location.name()), get_access_(std::move(get_access)) {
    SetLocation(location);
  }

  std::optional<uint64_t> GetSize() const override { return GetLocation().size_bytes(); }

  absl::StatusOr<size_t> ReadRange(uint64_t offset, std::span<char> buffer) const override {
    buffer = buffer.first(std::min(buffer.size(), *GetSize() - offset));
    FF_RETURN_IF_ERROR(flockfork::ReadRange(GetLocation(), offset, buffer, get_access_()));
    return buffer.size();
  }

  absl::StatusOr<std::unique_ptr<LaneFile>> ReopenLane() const override {
    return OpenStoredLane(GetLocation(), get_access_);
  }

 private:
  // The requests grow, since some callers need only the start of the lane.
  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer, const std::stop_token&) override {
    if (unread_bytes_.empty()) {
      batch_.resize(std::clamp(offset_, kInputBlockBytes, 32 * kInputBlockBytes));
      FF_ASSIGN_OR_RETURN(const size_t byte_count, ReadRange(offset_, batch_));
      unread_bytes_ = {batch_.data(), byte_count};
      offset_ += byte_count;
    }
    const size_t byte_count = unread_bytes_.copy(buffer.data(), buffer.size());
    unread_bytes_.remove_prefix(byte_count);
    return byte_count;
  }

  const std::function<StorageAccess()> get_access_;
  std::string batch_;
  std::string_view unread_bytes_;
  uint64_t offset_ = 0;
};

class UrlStreamLane : public LaneFile {
 public:
  UrlStreamLane(const std::string& url, JobStorage& storage)
      : LaneFile(RedactUrl(url)), url_(url), storage_(storage) {}

  std::optional<uint64_t> GetSize() const override { return std::nullopt; }

  absl::StatusOr<std::unique_ptr<LaneFile>> ReopenLane() const override {
    return std::make_unique<UrlStreamLane>(url_, storage_);
  }

 private:
  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer, const std::stop_token&) override {
    if (stream_ == nullptr) {
      FF_ASSIGN_OR_RETURN(stream_, storage_.OpenUrlStream(url_));
    }
    return stream_->ReadBytes(buffer);
  }

  const std::string url_;
  JobStorage& storage_;
  std::unique_ptr<InputStream> stream_;
};

}  // namespace

std::unique_ptr<LaneFile> OpenStoredLane(const proto::Location& location,
                                         std::function<StorageAccess()> get_access) {
  return std::make_unique<StoredLane>(location, std::move(get_access));
}

absl::StatusOr<std::unique_ptr<LaneFile>> OpenUrlLane(const std::string& url, JobStorage& storage) {
  FF_ASSIGN_OR_RETURN(const std::optional<proto::Location> location, storage.ResolveInput(url));
  if (!location.has_value()) return std::make_unique<UrlStreamLane>(url, storage);
  return OpenStoredLane(*location, std::bind_front(&JobStorage::GetAccess, &storage));
}

bool IsInSharedStorage(const proto::Location& location) {
  if (location.storage_case() == proto::Location::STORAGE_NOT_SET) return false;
  return !location.has_job_file() || location.is_direct() ||
         !MatchesGlob("@(ext[234]|xfs|btrfs|zfs|f2fs|tmpfs|ramfs|overlay)",
                      location.shared_file().path().file_system_type());
}

}  // namespace flockfork
