#include "map/shim/parent_relay.h"

#include <csignal>
#include <vector>

#include "map/control_protocol.h"
#include "map/input/input_decoder.h"
#include "map/input/input_file.h"
#include "map/request_scheduler.h"
#include "map/shim/deferred_removals.h"
#include "map/shim/guest_mutex.h"
#include "map/shim/shared_segments.h"
#include "map/shim/shim_thread.h"

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Reply;
using map_protocol::Request;

// Bounds the time for which a stuck reply can hold up the others unnoticed.
constexpr int kReceiveTimeoutMs = 250;

// Takes the command's descriptor, because the path may name another file by now.
absl::StatusOr<InputFile> OpenInput(const ShimConfig& config, uint32_t input_index) {
  FF_ASSIGN_OR_RETURN(
      const UniqueFd connection,
      map_protocol::SendRequest(config.socket_path,
                                {.operation = Operation::kOpenInput, .input_index = input_index}));
  UniqueFd fd;
  FF_ASSIGN_OR_RETURN(const std::string reply, map_protocol::ReceiveReply(connection.Get(), &fd));
  FileVersion version;
  reply.copy(reinterpret_cast<char*>(&version), sizeof version, sizeof(Reply));
  return InputFile(config.inputs[input_index].argument, std::move(fd), version);
}

class RequestRelay {
 public:
  RequestRelay(ff_cluster* cluster, const ShimConfig& config)
      : cluster_(cluster), config_(config), scheduler_(config.options.max_stream_count) {}

  [[noreturn]] void ReceiveRequests() {
    for (uint32_t input_index = 0; input_index < config_.inputs.size(); ++input_index) {
      absl::StatusOr<InputFile> input = OpenInput(config_, input_index);
      if (!input.ok()) ReportFailureAndExit(input.status());
      inputs_.push_back(*std::move(input));
    }
    while (true) {
      Request request;
      uint32_t source_id = 0;
      const ssize_t result =
          ff_receive_message(cluster_, &source_id, &request, sizeof request, kReceiveTimeoutMs);
      if (result < 0 && result != -ETIMEDOUT) {
        ReportFailureAndExit(absl::UnavailableError(
            absl::StrCat("the parent can no longer serve the input: ", ff_get_last_error())));
      }
      request.clone_id = source_id;
      const GuestMutexLock lock(&mutex_);
      if (result >= 0) scheduler_.AddRequest(request);
      StartRequests();
    }
  }

 private:
  // Each request gets a thread, because a send to a dead clone blocks.
  void StartRequests() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    for (const Request& request : scheduler_.StartRequests(Clock::now())) {
      StartShimThread([this, request] { AnswerRequest(request); });
    }
  }

  // Errors of a transfer are ignored: the clone repeats its request, or is restarted.
  void AnswerRequest(const Request& request) {
    if (request.operation == Operation::kReadInput) {
      SendInputBlock(request);
    } else if (request.operation == Operation::kRemoveSharedSegment) {
      RemoveSharedSegment(static_cast<int>(request.value));
      SendEmptyReply(request);
    } else if (request.operation == Operation::kRemoveFile) {
      ScheduleFileRemoval(request.value, request.GetText());
      SendEmptyReply(request);
    } else if (const auto reply = map_protocol::CallCommand(config_.socket_path, request);
               reply.ok()) {
      ff_send_message(cluster_, request.clone_id, reply->data(), reply->size());
    }
    const GuestMutexLock lock(&mutex_);
    scheduler_.FinishRequest(request.clone_id);
    StartRequests();
  }

  void SendEmptyReply(const Request& request) {
    const Reply reply{request.request_id};
    ff_send_message(cluster_, request.clone_id, &reply, sizeof reply);
  }

  void SendInputBlock(const Request& request) {
    std::vector<char> message = TakeBuffer();
    const InputFile& input = inputs_.at(request.input_index);
    const absl::StatusOr<size_t> byte_count = input.ReadAt(
        request.value,
        std::span(message).subspan(sizeof(Reply), std::min(request.byte_count, kRawBlockBytes)));
    if (!byte_count.ok()) ReportFailureAndExit(AddContext(byte_count.status(), input.GetPath()));
    const Reply reply{request.request_id, *byte_count};
    std::memcpy(message.data(), &reply, sizeof reply);
    ff_send_message(cluster_, request.clone_id, message.data(), sizeof reply + *byte_count);
    const GuestMutexLock lock(&mutex_);
    free_buffers_.push_back(std::move(message));
  }

  // Buffers are reused, because the page faults of a new one cost more than filling it.
  std::vector<char> TakeBuffer() {
    const GuestMutexLock lock(&mutex_);
    if (free_buffers_.empty()) return std::vector<char>(sizeof(Reply) + kRawBlockBytes);
    std::vector<char> buffer = std::move(free_buffers_.back());
    free_buffers_.pop_back();
    return buffer;
  }

  // A command that has ended cannot end the clones any more.
  [[noreturn]] void ReportFailureAndExit(const absl::Status& error) {
    Request request{.operation = Operation::kReportFailure};
    request.SetText(std::string(error.message()));
    if (map_protocol::CallCommand(config_.socket_path, request).ok()) _exit(EXIT_FAILURE);
    ff_kill_clones(cluster_);
    map_protocol::PrintErrorAndExit(error);
  }

  ff_cluster* cluster_;
  const ShimConfig& config_;
  std::vector<InputFile> inputs_;
  GuestMutex mutex_;
  RequestScheduler scheduler_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::vector<char>> free_buffers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

void RunParentRelay(ff_cluster* cluster, const ShimConfig& config) {
  // If the command dies, so does the reader of the pipe on which program threads are blocked.
  std::signal(SIGPIPE, SIG_IGN);
  RequestRelay relay(cluster, config);
  StartShimThread([&relay] { relay.ReceiveRequests(); });

  Request request{.operation = Operation::kReportFork};
  request.SetText(ff_get_fork_id(cluster));
  const bool is_complete = map_protocol::CallCommand(config.socket_path, request).ok();
  if (!is_complete) ff_kill_clones(cluster);
  RemoveScheduledFiles();
  WaitForSnapshotDetachment();
  // Not exit(3): the program's buffers and exit handlers belong to the clones.
  _exit(is_complete ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace flockfork
