// The variant of ff_forbid_file_output in which an unprivileged process, the delegate, executes a
// clone's file operations. The daemon and the delegate talk on a Unix stream socket. Its first byte
// carries the root of a private tmpfs; then each Request gets a Reply.
// journal/map-file-collection.md has the alternatives.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

#include "flockfork.h"

// Like ff_forbid_file_output, but returns the delegate's end of the socket. Unless
// `delegates_output`, the delegate gets only kReplaceLogFile. Not public API.
extern "C" int ff_delegate_file_output(ff_cluster* cluster, const ff_file_rules* rules,
                                       bool delegates_output);

namespace flockfork::file_delegation {

// access(2) with this invalid mode succeeds only after ff_delegate_file_output.
inline constexpr uint32_t kProbeMode = 0x46460000;

// Async-signal-safe, and preserves errno.
inline bool IsDelegating() {
  const int saved_errno = errno;
  const bool is_delegating = syscall(SYS_access, "", kProbeMode) == 0;
  errno = saved_errno;
  return is_delegating;
}

// A flag that open(2) ignores. The delegate opens its own entry, whatever the host has at the path.
inline constexpr int kOpenPrivateFlag = 1 << 30;
// A flag that unlinkat(2) rejects. The delegate hides the host's entry from the caller's task.
inline constexpr int kHideEntryFlag = 1 << 30;
// The status flag of an open directory whose reader also lists the delegate's entries.
inline constexpr int kMergedListingFlag = O_APPEND;

// The `capacity` of guest_protocol::Operation::kForbidFileOutput.
enum class Mode : uint64_t { kNone, kAllOperations, kLogFilesOnly };

enum class Kind : uint16_t {
  kOpen,
  kCreateDirectory,
  kRename,
  kLink,
  kRemove,
  kTruncate,
  kReadLink,
  kListDirectory,   // getdents without kMergedListingFlag.
  kAccessMetadata,  // A call such as access or chmod, for which the result 0 suffices.
  // A notice that the clone would have overwritten a log file. The path is not canonical, and is
  // relative if it is below the clone's first working directory.
  kReplaceLogFile,
  kCreateSymbolicLink,
  // A notice that the clone creates a temporary file or directory. It carries a descriptor of the
  // parent directory.
  kCreateTemporaryEntry,
};

// Followed by the canonical path and, for kRename and kLink, the canonical old path.
struct Request {
  uint64_t flags = 0;  // The call's flags, the mode of mkdir, or the length of truncate.
  uint64_t path_bytes = 0;
  uint32_t source_path_bytes = 0;
  Kind kind{};
  bool creates_output = false;  // The call writes at a path that the rules do not allow.
  bool is_source_temporary = false;
};

// 0 or an errno value. A descriptor that is attached becomes the result of the call.
using Reply = uint8_t;
inline constexpr Reply kExecuteInKernel = UINT8_MAX;

}  // namespace flockfork::file_delegation
