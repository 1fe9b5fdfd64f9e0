// How the worker of `flockfork map` learns what a task's process has done to its files.
#pragma once

#include <cstdint>

#include "flockfork.h"

// Like ff_forbid_file_output, but the deletion of a file that is older than the calling task's
// process is only recorded, since other tasks still need the file. Not public API.
extern "C" int ff_guard_task_files(ff_cluster* cluster, const ff_file_rules* rules);

namespace flockfork::task_files {

// These flags are the member_id of guest_protocol::Operation::kStartProcess.
// After the reply for a successful exit, the daemon sends each proto::FileChange as a frame.
inline constexpr uint32_t kReportChanges = 1;
// The process has an overlay on each mount, where its guard allows every write.
inline constexpr uint32_t kPrivateWrites = 2;

// A flag that open(2) ignores. The truncated file does not count as replaced.
inline constexpr int kKeepOriginalFlag = 1 << 30;

}  // namespace flockfork::task_files
