#include "genomics/reads/scan_task.h"

#include <memory>
#include <optional>

#include "base/spool_file.h"
#include "genomics/reads/remote_spool.h"
#include "storage/location.h"

namespace flockfork {
namespace {

// The storage replaces a copy whose host is slower than this.
constexpr Duration kCopyReadTimeout = 2s;

// Returns nothing if this host's disk cannot take `bytes`.
std::optional<proto::RangeCopy> WriteRangeCopy(uint64_t lane_offset, std::string_view bytes,
                                               const JobFileClient& client) {
  const absl::StatusOr<JobFile> file = client.CreateFile();
  if (!file.ok()) return std::nullopt;
  SetMinFreeDiskBytes(file->min_free_disk_bytes);
  if (!WriteToSpoolFile(file->fd.Get(), bytes).ok()) {
    client.RemoveFiles({&file->name, 1});
    return std::nullopt;
  }
  proto::RangeCopy copy;
  *copy.mutable_extent()->mutable_file() = file->name;
  copy.mutable_extent()->set_size_bytes(bytes.size());
  copy.set_lane_offset(lane_offset);
  copy.set_checksum(ComputeChunkChecksum(bytes));
  return copy;
}

// Returns no bytes if the request has no copy, or if that is lost or corrupt.
std::string ReadRangeCopy(const proto::ScanRequest& request, const StorageAccess& access) {
  if (!request.has_range_copy()) return "";
  const proto::RangeCopy& copy = request.range_copy();
  std::string bytes(copy.extent().size_bytes(), '\0');
  const absl::Status status = access.job_files->ReadExtents(
      {&copy.extent(), 1}, bytes, {.timeout = kCopyReadTimeout, .stop_token = access.stop_token});
  if (!status.ok() || ComputeChunkChecksum(bytes) != copy.checksum()) return "";
  return bytes;
}

absl::StatusOr<proto::ScanResult> ScanRange(const proto::ScanRequest& request,
                                            const StorageAccess& access) {
  const std::string copied_bytes = ReadRangeCopy(request, access);
  const uint64_t copy_offset = request.range_copy().lane_offset();
  const auto read_range = [&](uint64_t offset, std::span<char> bytes) {
    if (offset < copy_offset || offset + bytes.size() > copy_offset + copied_bytes.size()) {
      return ReadRange(request.location(), offset, bytes, access);
    }
    copied_bytes.copy(bytes.data(), bytes.size(), offset - copy_offset);
    return absl::OkStatus();
  };
  std::optional<proto::RangeCopy> new_copy;
  const auto keep_range = [&](uint64_t offset, std::string_view bytes) {
    if (!access.stop_token.stop_requested()) {
      new_copy = WriteRangeCopy(offset, bytes, *access.job_files);
    }
  };
  FF_ASSIGN_OR_RETURN(proto::ScanResult result, RunScanRequest(request, read_range, keep_range));
  if (new_copy.has_value()) *result.mutable_range_copy() = *std::move(new_copy);
  return result;
}

}  // namespace

absl::StatusOr<proto::ScanResult> RunScanTask(const proto::ScanRequest& request,
                                              const StorageAccess& access,
                                              const LaneOpener& open_lane) {
  if (!request.starts_spool()) return ScanRange(request, access);
  // The spool outlives the task and its stop token.
  auto lane =
      open_lane(request.location(), request.bam_mates(), {access.credentials, access.job_files});
  proto::ScanResult result;
  FF_ASSIGN_OR_RETURN(*result.mutable_spool_log(),
                      StartRemoteSpool(std::move(lane), request, *access.job_files));
  return result;
}

}  // namespace flockfork
