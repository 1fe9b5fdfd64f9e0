#include "client/job_client.h"

#include <filesystem>
#include <map>
#include <thread>

#include "client/framing.h"
#include "proto/admin.pb.h"

namespace flockfork {
namespace {

using proto::JobCall;

constexpr size_t kMaxReplyBytes = size_t{64} << 20;
constexpr Duration kAcceptTimeout = 10s;
constexpr Duration kReplyTimeout = 60s;
// If this many running daemons fail, the cause is the pool and not the daemon.
constexpr size_t kMaxFailedDaemons = 3;
constexpr Duration kWaitRetryDelay = 200ms;

absl::Status ReceiveReplies(int socket_fd, const std::function<void(proto::JobReply&)>& handle,
                            TimePoint deadline) {
  for (Duration timeout = kAcceptTimeout;; timeout = kReplyTimeout) {
    proto::JobReply reply;
    FF_RETURN_IF_ERROR(AddContext(
        ReceiveFrame(socket_fd, reply, kMaxReplyBytes, std::min(timeout, deadline - Clock::now())),
        "no answer from flockforkd"));
    if (reply.is_last()) {
      return {static_cast<absl::StatusCode>(reply.error_code()), reply.error_message()};
    }
    if (reply.probe_pid() != 0) {
      JobCall answer;
      std::error_code error;
      answer.set_probe_link(
          std::filesystem::read_symlink(absl::StrCat("/proc/", reply.probe_pid(), "/fd/1"), error));
      FF_RETURN_IF_ERROR(SendFrame(socket_fd, answer));
    }
    handle(reply);
  }
}

}  // namespace

absl::StatusOr<UniqueFd> StartJobCall(const std::string& admin_socket_path, const JobCall& call) {
  FF_ASSIGN_OR_RETURN(UniqueFd socket, ConnectToDaemon(admin_socket_path));
  proto::AdminRequest request;
  request.set_version(kAdminProtocolVersion);
  request.set_operation(proto::AdminRequest::CALL_JOBS);
  FF_RETURN_IF_ERROR(SendFrame(socket.Get(), request));
  FF_RETURN_IF_ERROR(SendFrame(socket.Get(), call));
  return socket;
}

absl::Status JobClient::CallDaemon(const JobCall& call, const ReplyHandler& handle,
                                   TimePoint deadline) const {
  absl::Status status;
  size_t failure_count = 0;
  for (const std::string& socket_path : socket_paths_) {
    const absl::StatusOr<UniqueFd> socket = StartJobCall(socket_path, call);
    status.Update(socket.status());
    if (!socket.ok()) continue;
    status = ReceiveReplies(socket->Get(), handle, deadline);
    if (!absl::IsUnavailable(status) || ++failure_count == kMaxFailedDaemons) return status;
  }
  return status.ok() ? absl::UnavailableError("the pool has no hosts") : status;
}

absl::StatusOr<proto::JobSummary> JobClient::SubmitJob(const JobCall& call) const {
  if (call.ByteSizeLong() > kMaxJobCallBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the options of a detached job exceed %d KiB; use fewer lanes", kMaxJobCallBytes >> 10));
  }
  proto::JobSummary summary;
  FF_RETURN_IF_ERROR(CallDaemon(call, [&](proto::JobReply& reply) {
    if (!reply.summaries().empty()) summary = reply.summaries(0);
  }));
  return summary;
}

absl::StatusOr<std::vector<std::string>> JobClient::ListJobs(uint32_t state_mask) const {
  JobCall call;
  call.set_operation(JobCall::LIST);
  call.set_state_mask(state_mask);
  std::map<std::string, std::string> summaries_by_id;
  FF_RETURN_IF_ERROR(CallDaemon(call, [&](proto::JobReply& reply) {
    for (const proto::JobSummary& summary : reply.summaries()) {
      summaries_by_id.try_emplace(summary.job_id(), summary.SerializeAsString());
    }
  }));
  std::vector<std::string> summaries;
  summaries.reserve(summaries_by_id.size());
  for (auto& [job_id, summary] : summaries_by_id) summaries.push_back(std::move(summary));
  return summaries;
}

absl::StatusOr<proto::JobRecord> JobClient::FetchRecord(JobCall::Operation operation,
                                                        const std::string& job_id,
                                                        TimePoint deadline) const {
  JobCall call;
  call.set_operation(operation);
  call.mutable_summary()->set_job_id(job_id);
  proto::JobRecord record;
  const auto keep_record = [&](proto::JobReply& reply) {
    if (reply.has_record()) record.Swap(reply.mutable_record());
  };
  FF_RETURN_IF_ERROR(CallDaemon(call, keep_record, deadline));
  return record;
}

absl::StatusOr<proto::JobRecord> JobClient::InspectJob(const std::string& job_id) const {
  return FetchRecord(JobCall::INSPECT, job_id);
}

absl::StatusOr<proto::JobRecord> JobClient::WaitForJob(const std::string& job_id,
                                                       TimePoint deadline) const {
  absl::StatusOr<proto::JobRecord> record = InspectJob(job_id);
  if (!record.ok() || IsFinalJobState(record->summary().state())) return record;
  while (Clock::now() < deadline) {
    record = FetchRecord(JobCall::WAIT, job_id, deadline);
    if (!absl::IsUnavailable(record.status())) return record;
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kWaitRetryDelay));
  }
  return absl::DeadlineExceededError(absl::StrCat("job ", job_id, " has not finished"));
}

absl::StatusOr<proto::JobRecord> JobClient::KillJob(const std::string& job_id) const {
  return FetchRecord(JobCall::KILL, job_id);
}

absl::StatusOr<proto::JobRecord> JobClient::RemoveJob(const std::string& job_id) const {
  return FetchRecord(JobCall::REMOVE, job_id);
}

}  // namespace flockfork
