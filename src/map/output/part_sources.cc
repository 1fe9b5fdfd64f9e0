#include "map/output/part_sources.h"

#include "base/file_io.h"
#include "base/spool_file.h"
#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxRequestBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxSpoolBytes = uint64_t{2} << 30;
// The spools that a job needs for its input come first.
constexpr uint64_t kReservedDiskBytes = uint64_t{1} << 30;

}  // namespace

void PartSources::AddRequest(const proto::WriteRequest& request, const JobFileClient& client) {
  const absl::MutexLock lock(&mutex_);
  if (request_bytes_ + request.ByteSizeLong() > kMaxRequestBytes) return;
  request_bytes_ += request.ByteSizeLong();
  sources_[request.part_index()] = request;
  if (!client_.has_value()) client_.emplace(client);
}

void PartSources::AddBytes(uint32_t part_index, std::string_view bytes) {
  const absl::MutexLock lock(&mutex_);
  if (spool_bytes_ + bytes.size() > kMaxSpoolBytes) return;
  if (!spool_fd_.IsValid()) spool_fd_ = CreateSpoolFile().value_or(UniqueFd());
  if (!CheckSpoolSpace(spool_fd_.Get(), bytes.size() + kReservedDiskBytes).ok() ||
      !WriteFullyAt(spool_fd_.Get(), spool_bytes_, std::as_bytes(std::span(bytes))).ok()) {
    return;
  }
  sources_[part_index] = SpoolExtent{spool_bytes_, bytes.size()};
  spool_bytes_ += bytes.size();
}

void PartSources::ClearSources() {
  const absl::MutexLock lock(&mutex_);
  sources_.clear();
  request_bytes_ = spool_bytes_ = 0;
  spool_fd_.Reset();
}

absl::StatusOr<std::string> PartSources::LoadPart(uint32_t part_index) const {
  absl::ReleasableMutexLock lock(&mutex_);
  const auto entry = sources_.find(part_index);
  if (entry == sources_.end()) return absl::DataLossError("the job no longer has its bytes");
  if (const auto* const extent = std::get_if<SpoolExtent>(&entry->second)) {
    std::string bytes(extent->size_bytes, '\0');
    FF_ASSIGN_OR_RETURN(
        const size_t byte_count,
        ReadFullyAt(spool_fd_.Get(), extent->offset, std::as_writable_bytes(std::span(bytes))));
    if (byte_count != bytes.size()) return absl::DataLossError("its spool file is truncated");
    return bytes;
  }
  const proto::WriteRequest request = std::get<proto::WriteRequest>(entry->second);
  const std::optional<JobFileClient> client = client_;
  lock.Release();
  FF_CHECK(client.has_value());
  return flockfork::LoadPart(request, *client, {});
}

}  // namespace flockfork
