#include "map/job/result_key.h"

#include <openssl/sha.h>

#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

void ClearHostFields(proto::Location& location) {
  if (!location.has_shared_file()) return;
  location.clear_job_file();
  proto::SharedPath& path = *location.mutable_shared_file()->mutable_path();
  path.clear_boot_id();
  path.clear_device();
}

}  // namespace

std::string ComputeResultKey(std::string_view content) {
  std::string key(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(content.data()), content.size(),
         reinterpret_cast<uint8_t*>(key.data()));
  return key;
}

std::string ComputeResultKey(const TaskPayload& payload) {
  proto::TaskInput input;
  FF_CHECK(input.ParseFromString(payload.JoinParts()));
  if (input.has_scan()) {
    ClearHostFields(*input.mutable_scan()->mutable_location());
    input.mutable_scan()->clear_range_copy();
  }
  for (proto::TaskReads& reads : *input.mutable_reads()) {
    for (proto::ReadSegment& segment : *reads.mutable_segments()) {
      ClearHostFields(*segment.mutable_location());
      segment.clear_spooled_chunks();
    }
  }
  // The decoder of a spool ends with its clone, so this result is not logged.
  return input.scan().starts_spool() ? "" : ComputeResultKey(input.SerializeAsString());
}

}  // namespace flockfork
