#pragma once

namespace flockfork {

// What the store shows about one incarnation of a host's daemon.
enum class HostStatus {
  kUp,            // Also while the view of the store is too old to tell.
  kLeaseExpired,  // The daemon may be paused or partitioned, and can register again.
  kShutDown,      // Final: the daemon recorded its orderly shutdown.
  kCrashed,       // Final: it recorded none, and a later incarnation runs at its address.
};

inline bool HasDaemonExited(HostStatus status) {
  return status == HostStatus::kShutDown || status == HostStatus::kCrashed;
}

// Returns a clause for a failure reason.
inline const char* DescribeHostStatus(HostStatus status) {
  switch (status) {
    case HostStatus::kLeaseExpired:
      return "its lease expired";
    case HostStatus::kShutDown:
      return "its daemon was shut down";
    case HostStatus::kCrashed:
      return "its daemon has restarted without an orderly shutdown";
    case HostStatus::kUp:
      break;
  }
  return "it holds a lease";
}

}  // namespace flockfork
