#include "map/shim/parent_relay.h"

#include <csignal>
#include <mutex>

#include "map/control_protocol.h"
#include "map/request_scheduler.h"
#include "map/shim/shim_thread.h"

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Request;

// Bounds the time for which a stuck reply can hold up the others unnoticed.
constexpr int kReceiveTimeoutMs = 250;

class RequestRelay {
 public:
  RequestRelay(ff_cluster* cluster, const ShimConfig& config)
      : cluster_(cluster),
        socket_path_(config.socket_path),
        scheduler_(config.options.max_stream_count) {}

  [[noreturn]] void ReceiveRequests() {
    while (true) {
      Request request;
      uint32_t source_id = 0;
      const ssize_t result =
          ff_receive_message(cluster_, &source_id, &request, sizeof request, kReceiveTimeoutMs);
      if (result < 0 && result != -ETIMEDOUT) {
        map_protocol::ReportFailureAndExit(
            socket_path_, absl::UnavailableError(absl::StrCat(
                              "the parent can no longer serve the input: ", ff_get_last_error())));
      }
      request.clone_id = source_id;
      const std::scoped_lock lock(mutex_);
      if (result >= 0) scheduler_.AddRequest(request);
      StartRequests();
    }
  }

 private:
  // Needs mutex_. Each request gets a thread, because a send to a dead clone blocks.
  void StartRequests() {
    for (const Request& request : scheduler_.StartRequests(Clock::now())) {
      StartShimThread([this, request] { AnswerRequest(request); });
    }
  }

  // Errors are ignored: the clone repeats its request, or is restarted.
  void AnswerRequest(const Request& request) {
    const absl::StatusOr<std::string> reply = map_protocol::CallCommand(socket_path_, request);
    if (reply.ok()) ff_send_message(cluster_, request.clone_id, reply->data(), reply->size());
    const std::scoped_lock lock(mutex_);
    scheduler_.FinishRequest(request.clone_id);
    StartRequests();
  }

  ff_cluster* cluster_;
  const std::string socket_path_;
  std::mutex mutex_;
  RequestScheduler scheduler_;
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
  // Not exit(3): the program's buffers and exit handlers belong to the clones.
  _exit(is_complete ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace flockfork
