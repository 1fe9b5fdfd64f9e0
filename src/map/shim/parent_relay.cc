#include "map/shim/parent_relay.h"

#include <array>
#include <atomic>
#include <csignal>

#include "base/guest_protocol.h"
#include "map/control_protocol.h"
#include "map/shim/shim_thread.h"

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Request;

// A clone has one request outstanding. The limit drops its repetitions while replies are stuck.
constexpr int kMaxRequestsPerClone = 4;

// One thread for each request, so that a dead or slow clone delays no other.
[[noreturn]] void RelayRequests(ff_cluster* cluster, const std::string& socket_path) {
  std::array<std::atomic<int>, guest_protocol::kMaxCloneCount + 1> request_counts{};
  while (true) {
    Request request;
    uint32_t source_id = 0;
    if (ff_receive_message(cluster, &source_id, &request, sizeof request, -1) < 0) {
      map_protocol::ReportFailureAndExit(
          socket_path, absl::UnavailableError(absl::StrCat(
                           "the parent can no longer serve the input: ", ff_get_last_error())));
    }
    request.clone_id = source_id;
    std::atomic<int>& request_count = request_counts.at(source_id);
    if (request_count >= kMaxRequestsPerClone) continue;
    ++request_count;
    StartShimThread([cluster, request, &socket_path, &request_count] {
      // Errors are ignored: the clone repeats its request, or is restarted.
      const absl::StatusOr<std::string> reply = map_protocol::CallCommand(socket_path, request);
      if (reply.ok()) ff_send_message(cluster, request.clone_id, reply->data(), reply->size());
      --request_count;
    });
  }
}

}  // namespace

void RunParentRelay(ff_cluster* cluster, const std::string& socket_path) {
  // If the command dies, so does the reader of the pipe on which program threads are blocked.
  std::signal(SIGPIPE, SIG_IGN);
  StartShimThread([cluster, &socket_path] { RelayRequests(cluster, socket_path); });

  Request request{.operation = Operation::kReportFork};
  request.SetText(ff_get_fork_id(cluster));
  const bool is_complete = map_protocol::CallCommand(socket_path, request).ok();
  if (!is_complete) ff_kill_clones(cluster);
  // Not exit(3): the program's buffers and exit handlers belong to the clones.
  _exit(is_complete ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace flockfork
