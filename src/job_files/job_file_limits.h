#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace flockfork {

inline constexpr size_t kJobTokenBytes = 16;
inline constexpr size_t kMaxJobFileReadBytes = size_t{4} << 20;
inline constexpr int kMaxJobFileCountPerRequest = 16384;
inline constexpr size_t kMaxJobFileFrameBytes = size_t{1} << 20;
// Set in the ID of a published file, and in no other.
inline constexpr uint64_t kPublishedJobFileBit = uint64_t{1} << 63;
// A job's files on a host do not expire while a process has a lock on the one with this ID.
inline constexpr uint64_t kJobLockFileId = 2;
// Files up to this ID have other content on each host, so a drain does not copy them.
inline constexpr uint64_t kMaxReservedJobFileId = 2;
// How long a host keeps a job's files after the last was opened, or its daemon has started.
inline constexpr Duration kDefaultJobFileLifetime = 60s;
inline constexpr Duration kMaxJobFileLifetime = 1h;

}  // namespace flockfork
