#pragma once

#include <absl/strings/ascii.h>

#include "proto/job_calls.pb.h"

namespace flockfork {

// Both fit one request of etcd.
inline constexpr size_t kMaxJobCallBytes = size_t{768} << 10;
inline constexpr size_t kMaxJobUpdateBytes = size_t{512} << 10;
inline constexpr size_t kMaxLogTailBytes = 4096;  // Also of a failure reason.
inline constexpr int kStallReportSeconds = 10;    // A file system has stalled after this long.
inline constexpr uint32_t kAllJobStates = UINT32_MAX;
inline constexpr char kJobKillReason[] = "the job was killed";

inline bool IsFinalJobState(proto::JobSummary::State state) {
  return state >= proto::JobSummary::SUCCEEDED;
}

inline uint32_t GetJobStateBit(proto::JobSummary::State state) { return 1U << state; }

inline std::string GetJobStateName(proto::JobSummary::State state) {
  return absl::AsciiStrToLower(proto::JobSummary::State_Name(state));
}

inline int64_t GetQueueStartUnixMicroseconds(const proto::JobRecord& record) {
  return record.accepted_unix_us() != 0 ? record.accepted_unix_us()
                                        : record.summary().submitted_unix_us();
}

// Returns the update of a new controller, which continues the job of `record`.
inline proto::JobUpdate MakeInitialUpdate(const proto::JobRecord& record) {
  proto::JobUpdate update;
  update.set_read_count(record.summary().read_count());
  update.set_cpu_us(record.summary().cpu_us());
  update.set_fork_id(record.summary().fork_id());
  *update.mutable_artifacts() = record.artifacts();
  return update;
}

}  // namespace flockfork
