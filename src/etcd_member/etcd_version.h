#pragma once

#include "base/status.h"

namespace flockfork {

// The supervisor reads etcd's log files and its Raft status, neither of which is a stable
// interface. Fails unless etcd and etcdctl are of the release series for which it was written.
absl::Status CheckEtcdVersion();

}  // namespace flockfork
