#pragma once

#include "genomics/reads/range_scanner.h"
#include "genomics/reads/remote_spool.h"
#include "genomics/reads/segment_reader.h"
#include "storage/location.h"

namespace flockfork {

// Answers a request on a host of the pool.
inline absl::StatusOr<proto::ScanResult> RunScanTask(const proto::ScanRequest& request,
                                                     const StorageAccess& access,
                                                     const LaneOpener& open_lane) {
  if (!request.starts_spool()) {
    return RunScanRequest(request, [&](uint64_t offset, std::span<char> bytes) {
      return ReadRange(request.location(), offset, bytes, access);
    });
  }
  // The spool outlives the task and its stop token.
  auto lane =
      open_lane(request.location(), request.bam_mates(), {access.credentials, access.job_files});
  proto::ScanResult result;
  FF_ASSIGN_OR_RETURN(*result.mutable_spool_log(),
                      StartRemoteSpool(std::move(lane), request, *access.job_files));
  return result;
}

}  // namespace flockfork
