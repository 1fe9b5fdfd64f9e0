#include "cluster/file_guard/log_file_record.h"

#include "base/status.h"

namespace flockfork {

absl::Status LogFileRecord::RecordPaths(LocalMember& member, std::set<std::string> paths) {
  const absl::MutexLock lock(&mutex_);
  paths.insert(recorded_paths_.begin(), recorded_paths_.end());
  if (paths.size() == recorded_paths_.size()) return absl::OkStatus();
  const auto set_paths = [&](const proto::ForkRecord&, proto::MemberRecord& record) {
    if (record.attempt() != member.GetIdentity().attempt || record.has_exited()) return false;
    record.mutable_log_file_paths()->Assign(paths.begin(), paths.end());
    return true;
  };
  while (true) {
    const absl::Status status = member.UpdateRecord(set_paths, GetStoreDeadline());
    if (status.ok()) recorded_paths_ = paths;
    if (!absl::IsUnavailable(status)) return AddContext(status, "recording the log files failed");
  }
}

}  // namespace flockfork
