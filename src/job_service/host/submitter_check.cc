#include "job_service/host/submitter_check.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "checkpoint/confinement/confinement.h"
#include "client/framing.h"
#include "client/job_states.h"
#include "cluster/guest_process.h"
#include "job_service/host/controller_process.h"
#include "process/mount_table.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// The daemon of a local pool has other namespaces than its machine.
bool HasHostNamespace(pid_t pid, const char* link_name) {
  const absl::StatusOr<std::string> target = ReadProcLink(pid, link_name);
  return target.ok() && std::ranges::any_of(std::array{getpid(), 1, getppid()}, [&](pid_t other) {
           return ReadProcLink(other, link_name) == target;
         });
}

absl::Status CheckMounts(pid_t pid) {
  if (HasHostNamespace(pid, "ns/mnt")) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(pid, "mountinfo"));
  FF_ASSIGN_OR_RETURN(const std::string daemon_text, ReadProcFile(getpid(), "mountinfo"));
  const MountTable machine(ReadProcFile(1, "mountinfo").value_or(daemon_text));
  return MountTable(text).HasRestriction(MountTable(daemon_text), machine)
             ? MakeConfinementRefusal("mounts of its own")
             : absl::OkStatus();
}

}  // namespace

absl::Status MakeConfinementRefusal(const std::string& restriction) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "--detach is refused, because this command has %s, which the job's controller would lack; "
      "submit the job outside the sandbox, or omit --detach",
      restriction));
}

absl::StatusOr<std::string> ReadSubmitterCredentials(int connection_fd, const PeerIdentity& peer) {
  FF_ASSIGN_OR_RETURN(const GuestProcess process, GuestProcess::OpenPeer(connection_fd, peer));
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(peer.pid, "status"));
  static const std::string kDaemonStatusText = ReadProcFile(getpid(), "status").value_or("");
  if (FindField(status_text, "Seccomp_filters") !=
          FindField(kDaemonStatusText, "Seccomp_filters") &&
      FindField(status_text, "Seccomp") != "0") {
    return MakeConfinementRefusal("a seccomp filter");
  }
  if (!CheckOwnership(peer, status_text).ok()) return MakeConfinementRefusal("several user IDs");
  if (!CheckThreadConfinement(peer.pid, /*status_text=*/"").ok()) {
    return MakeConfinementRefusal("an AppArmor or SELinux label");
  }
  if (!HasHostNamespace(peer.pid, "ns/net")) return MakeConfinementRefusal("a network namespace");
  FF_RETURN_IF_ERROR(CheckMounts(peer.pid));
  FF_RETURN_IF_ERROR(process.CheckIsRunning());
  return ParseCredentials(status_text).SerializeAsString();
}

absl::Status CheckSubmitterDomain(int connection_fd, const std::string& guest_socket_path,
                                  const proto::JobRecord& record) {
  proto::ControllerOrder order;
  order.set_is_probe(true);
  order.mutable_record()->set_process_credentials(record.process_credentials());
  FF_ASSIGN_OR_RETURN(const auto probe, ControllerProcess::Start(guest_socket_path, order));
  proto::JobUpdate ready;
  FF_RETURN_IF_ERROR(AddContext(
      ReceiveFrame(probe->GetSocketFd(), ready, kMaxJobUpdateBytes, kAdminRequestTimeout),
      "no answer from `flockfork run-job`"));
  proto::JobReply challenge;
  challenge.set_probe_pid(probe->GetPid());
  FF_RETURN_IF_ERROR(SendFrame(connection_fd, challenge));
  proto::JobCall answer;
  FF_RETURN_IF_ERROR(ReceiveFrame(connection_fd, answer, kMaxJobCallBytes, kAdminRequestTimeout));
  return absl::StrContains(answer.probe_link(), probe->GetLogName())
             ? absl::OkStatus()
             : MakeConfinementRefusal("Landlock rules");
}

}  // namespace flockfork
