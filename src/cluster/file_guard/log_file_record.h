#pragma once

#include <set>
#include <string>

#include "cluster/member/local_member.h"

namespace flockfork {

// Sets MemberRecord.log_file_paths, unless `paths` is empty. Waits while etcd has no quorum. Call
// it before the FileOutputGuard is destroyed, so that the record has the paths before it has a
// result.
absl::Status RecordLogFilePaths(LocalMember& member, const std::set<std::string>& paths);

}  // namespace flockfork
