#include "cluster/file_guard/log_file_record.h"

#include "base/status.h"

namespace flockfork {

absl::Status RecordLogFilePaths(LocalMember& member, const std::set<std::string>& paths) {
  if (paths.empty()) return absl::OkStatus();
  const auto set_paths = [&](const proto::ForkRecord&, proto::MemberRecord& record) {
    if (record.attempt() != member.GetIdentity().attempt || record.has_exited()) return false;
    record.mutable_log_file_paths()->Assign(paths.begin(), paths.end());
    return true;
  };
  while (true) {
    const absl::Status status = member.UpdateRecord(set_paths, GetStoreDeadline());
    if (!absl::IsUnavailable(status)) return AddContext(status, "recording the log files failed");
  }
}

}  // namespace flockfork
