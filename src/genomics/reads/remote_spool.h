// A LaneSpool on a host of the pool. It appends its results to a job file, which the controller
// follows.
#pragma once

#include "genomics/lanes/lane_file.h"
#include "job_files/job_file_client.h"
#include "proto/map_input.pb.h"

namespace flockfork {

// Spools `lane` from the start of `request` on, with a detached thread. Returns the name of the
// log.
absl::StatusOr<proto::JobFileName> StartRemoteSpool(std::unique_ptr<LaneFile> lane,
                                                    const proto::ScanRequest& request,
                                                    const JobFileClient& job_files);

class RemoteSpool {
 public:
  RemoteSpool(JobFileClient job_files, proto::JobFileName log)
      : job_files_(std::move(job_files)), log_(std::move(log)) {}

  // Waits for the next range. Fails if the spool has failed, or its process or host is lost.
  absl::StatusOr<proto::ScanResult> ReadResult(const std::stop_token& stop_token);

 private:
  absl::Status ReadLog(uint64_t offset, std::span<char> bytes) const;
  absl::Status WaitForEntry(const std::stop_token& stop_token);

  const JobFileClient job_files_;
  const proto::JobFileName log_;
  uint64_t read_bytes_ = 0;  // Of entries.
  uint64_t available_bytes_ = 0;
};

}  // namespace flockfork
