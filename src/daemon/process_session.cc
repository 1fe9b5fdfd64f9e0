#include "daemon/process_session.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>

#include <thread>

#include "base/pidfd.h"
#include "base/socket_io.h"
#include "cluster/file_guard/file_output_guard.h"
#include "cluster/files/written_files.h"
#include "cluster/guest_error.h"
#include "cluster/resources/call_cpu_charge.h"
#include "process/file_credentials.h"
#include "proto/map_task.pb.h"
#include "protocol/framing.h"
#include "protocol/task_files.h"

namespace flockfork {
namespace {

absl::StatusOr<UniqueFd> CopyGuestFd(const GuestProcess& guest, uint64_t number) {
  absl::StatusOr<UniqueFd> fd = DuplicateRemoteFd(guest.GetPidfd(), static_cast<int>(number));
  if (!fd.ok()) return MakeGuestError(EBADF, fd.status().message());
  return fd;
}

absl::StatusOr<std::shared_ptr<TaskProcess>> StartProcess(const GuestCall& call,
                                                          CloneAttempt& attempt) {
  FF_ASSIGN_OR_RETURN(const UniqueFd output, CopyGuestFd(call.guest, call.request.offset));
  FF_ASSIGN_OR_RETURN(const UniqueFd channel, CopyGuestFd(call.guest, call.request.capacity));
  return attempt.StartTaskProcess(output.Get(), channel.Get(), call.request.member_id);
}

// O_EXCL keeps the file from ever getting a name.
absl::StatusOr<UniqueFd> CreateScratchFile(const proto::Credentials& credentials) {
  const ScopedFileCredentials guest_credentials(credentials);
  UniqueFd file(open("/var/tmp", O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  if (!file.IsValid()) return MakeErrnoError("cannot create a file in the host's /var/tmp");
  return file;
}

void SendFileChanges(int socket_fd, const FileChanges* changes) {
  proto::FileChange last_change;
  if (changes != nullptr) {
    const absl::Status status =
        changes->VisitChanges([socket_fd](const proto::FileChange& change, int fd) {
          return SendFrame(socket_fd, change, fd);
        });
    last_change.set_error(std::string(status.message()));
  }
  SendFrame(socket_fd, last_change).IgnoreError();  // Fails only if the worker has ended the task.
}

}  // namespace

absl::Status SendReplyAndDescriptor(GuestConnection& connection, int fd) {
  FF_RETURN_IF_ERROR(connection.SendReply());
  return absl::ErrnoToStatus(-SendAll(connection.GetFd(), "", 1, fd), "cannot send a descriptor");
}

absl::Status ServeStartProcess(const GuestCall& call, CloneAttempt& attempt) {
  const CallCpuCharge cpu_charge(attempt.GetCgroup());
  const TimePoint start_time = Clock::now();
  FF_ASSIGN_OR_RETURN(const std::shared_ptr<TaskProcess> process, StartProcess(call, attempt));
  cpu_charge.ChargeWork(Clock::now() -
                        start_time);  // Most of it runs in other threads and in init.
  FF_RETURN_IF_ERROR(call.connection.SendReply());
  const std::jthread exit_reporter([&] {
    const absl::Status outcome = process->WaitForOutcome();
    if (!outcome.ok()) return call.connection.SendError(outcome);
    const guest_protocol::ProcessUsage usage{
        .cpu_us = process->GetProcess().GetPeakUsage().cpu_us,
        .clone_peak_memory_bytes = attempt.MeasureUsage().peak_memory_bytes()};
    call.connection.SendReply(0, std::as_bytes(std::span(&usage, 1))).IgnoreError();
    if ((process->GetFileFlags() & task_files::kReportChanges) != 0) {
      SendFileChanges(call.connection.GetFd(), process->GetFileChanges().get());
    }
  });
  // The end of the attempt closes the connection too.
  pollfd closure{.fd = call.connection.GetFd(), .events = POLLRDHUP};
  TEMP_FAILURE_RETRY(poll(&closure, 1, -1));
  process->KillNamespace(MakeGuestError(ECANCELED, "process_fd was shut down"));
  return absl::OkStatus();
}

absl::Status ServeScratchFile(GuestConnection& connection, const CloneAttempt* attempt) {
  if (attempt == nullptr || attempt->GetProcess().GetView().plan.empty()) {
    return MakeGuestError(
        ENOTSUP, "only a clone with served files or the mounts of a container can make this call");
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd file,
                      CreateScratchFile(attempt->GetDescriptor().threads(0).credentials()));
  return SendReplyAndDescriptor(connection, file.Get());
}

absl::Status ServePrivateFile(GuestConnection& connection, const CloneAttempt* attempt,
                              size_t capacity) {
  if (attempt == nullptr) return MakeGuestError(EPERM, "only a clone can make this call");
  const std::string path =
      FindWrittenFile(attempt->GetProcess().GetView().layers).substr(0, capacity);
  return connection.SendReply(0, std::as_bytes(std::span(path)));
}

absl::Status ServeFileGuard(const GuestCall& call, CloneAttempt& attempt,
                            TaskProcess* task_process) {
  FF_ASSIGN_OR_RETURN(const std::string rules, call.connection.ReceiveMessage());
  FF_ASSIGN_OR_RETURN(FileOutputPolicy parsed_policy, FileOutputPolicy::Parse(rules));
  const auto policy = std::make_shared<FileOutputPolicy>(std::move(parsed_policy));
  const uint32_t flags = task_process != nullptr ? task_process->GetFileFlags() : 0;
  const bool collects_files = (flags & task_files::kPrivateWrites) != 0;
  policy->ShareTemporaryNames(attempt.GetTemporaryNames());
  FF_ASSIGN_OR_RETURN(FileOutputGuard guard,
                      FileOutputGuard::Create(call.guest.pid, static_cast<int>(call.request.offset),
                                              policy, attempt.GetDescriptor().working_directory()));
  FF_RETURN_IF_ERROR(call.guest.CheckIsRunning());
  if (task_process != nullptr && (flags & task_files::kReportChanges) != 0) {
    const auto changes = std::make_shared<FileChanges>(
        task_process->GetProcess().GetView(), attempt.GetDescriptor().threads(0).credentials(),
        policy, collects_files);
    guard.RecordChanges(changes);
    task_process->SetFileChanges(changes);
  }
  if (task_process != nullptr) task_process->AddFileGuard();
  const absl::Cleanup remove_guard = [task_process, &guard] {
    if (task_process == nullptr) return;
    task_process->RemoveFileGuard(
        std::bind_front(&TemporaryEntries::RemoveEntries, guard.GetTemporaryEntries()));
  };
  FF_RETURN_IF_ERROR(call.connection.SendReply());

  CallCpuCharge cpu_charge(attempt.GetCgroup());
  absl::Status status = guard.ServeNotifications([&] { cpu_charge.ThrottleThread(); });
  if (status.ok()) return status;
  if (task_process == nullptr) {
    attempt.Kill({std::string(status.message()), /*is_retriable=*/false});
  } else {
    task_process->KillNamespace(MakeGuestError(EPERM, status.message()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
