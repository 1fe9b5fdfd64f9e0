#include "daemon/fork_check.h"

#include "checkpoint/snapshot.h"
#include "cluster/launch/nested_capture.h"

namespace flockfork {

absl::Status ServeForkCheck(const DaemonConfig& config, ForkTable& table, const GuestProcess& guest,
                            GuestConnection& connection) {
  CaptureRequest request{
      .connection_fd = connection.GetFd(),
      .guest = guest,
      .deadline = Clock::now() + std::chrono::milliseconds(guest_protocol::kDefaultTimeoutMs),
      .trusts_file_timestamps = config.trusts_file_timestamps};
  if (const auto attempt = table.FindEnclosingAttempt(guest))
    DescribeEnclosingAttempt(attempt, request);
  FF_RETURN_IF_ERROR(connection.SendReply());
  FF_ASSIGN_OR_RETURN(const auto snapshot, Snapshot::Capture(request));
  return connection.SendReply(snapshot->GetDescriptor().confinement().has_own_mounts() ? 1 : 0);
}

}  // namespace flockfork
