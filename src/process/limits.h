// Limits of a forkable process. docs/process-state.md lists them.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/page.h"

namespace flockfork {

inline constexpr uint32_t kDescriptorFormatVersion = 6;
inline constexpr size_t kMaxDescriptorBytes = size_t{32} << 20;

inline constexpr int kMaxThreadCount = 4096;
inline constexpr int kMaxMappingCount = 60000;  // Below the default of vm.max_map_count.
inline constexpr int kMaxFdCount = 4096;
inline constexpr int kMaxFdNumber = 1 << 20;
inline constexpr int kMaxTimerId = 65535;
inline constexpr int kMaxPendingSignalCount = 1024;  // For each thread and for the process.
inline constexpr int kMaxMountCount = 4096;          // In a mount namespace of the process's own.
inline constexpr size_t kMaxSeccompBytes = size_t{4} << 20;  // Of all distinct filters.

// Memory that fork(2) does not freeze, which the daemon copies during the pause.
inline constexpr uint64_t kMaxCopiedBytes = uint64_t{16} << 30;
// Shared memory objects and unlinked files, which a clone fetches before it starts.
inline constexpr uint64_t kMaxMemoryFileBytes = uint64_t{1} << 30;
// Unread parts of served files that the standby holds.
inline constexpr uint64_t kMaxStandbyFileBytes = uint64_t{256} << 20;

}  // namespace flockfork
