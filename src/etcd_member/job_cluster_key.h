#pragma once

namespace flockfork {

// The ID of the etcd cluster in which the unfinished jobs were accepted.
inline constexpr char kJobClusterKey[] = "/flockfork/job-service/cluster-id";

}  // namespace flockfork
