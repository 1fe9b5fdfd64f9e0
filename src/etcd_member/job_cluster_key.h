#pragma once

namespace flockfork {

// The ID of the etcd cluster in which the unfinished jobs were accepted.
inline constexpr char kJobClusterKey[] = "/flockfork/job-service/cluster-id";
// When a daemon has detected the last restore of etcd, in decimal Unix microseconds.
inline constexpr char kRestoreTimeKey[] = "/flockfork/job-service/restore-time";

}  // namespace flockfork
