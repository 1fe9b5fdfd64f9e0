#include "map/shim/suspended_parent.h"

#include <csignal>

#include "guest/fork_arguments.h"
#include "map/shim/deferred_removals.h"
#include "map/shim/shared_segments.h"
#include "protocol/guest_protocol.h"
#include "protocol/map/control_protocol.h"

namespace flockfork {
namespace {

using map_protocol::Order;

// Reports the outcome of the previous order, and only then spends time on closing its `cluster`.
// The connection is closed on return, since a socket cannot be forked.
absl::StatusOr<std::string> FetchOrder(const std::string& socket_path,
                                       const map_protocol::Request& outcome, ff_cluster* cluster) {
  const absl::StatusOr<UniqueFd> connection = map_protocol::SendRequest(socket_path, outcome);
  ff_close_cluster(cluster);
  FF_RETURN_IF_ERROR(connection.status());
  absl::StatusOr<std::string> order = map_protocol::ReceiveReply(connection->Get());
  // A dying command can close this connection before it kills the wrapper, which would continue.
  if (!order.ok()) kill(0, SIGKILL);
  return order;
}

int ForkWithParameters(const map_protocol::ForkParameters& parameters, const char* clone_hosts,
                       ff_cluster** cluster) {
  ff_fork_attributes attributes = parameters.GetAttributes(clone_hosts);
  // The program does not expect a fork, so it can hold any lock and remember its process ID.
  attributes.flags |= FF_FORK_KEEP_PROCESS_ID | guest::kMayReplaceProcessId;
  return ff_fork_with_attributes(&parameters.options, &attributes, cluster);
}

}  // namespace

absl::StatusOr<ff_cluster*> ForkOnRequest(const ShimConfig& config, const ProcessPolicy& policy) {
  constexpr map_protocol::Request kNoOutcome{.operation = map_protocol::Operation::kGetOrder};
  map_protocol::Request outcome = kNoOutcome;
  ff_cluster* cluster = nullptr;
  while (true) {
    FF_ASSIGN_OR_RETURN(const std::string payload,
                        FetchOrder(config.socket_path, std::exchange(outcome, kNoOutcome),
                                   std::exchange(cluster, nullptr)));
    Order order;
    payload.copy(reinterpret_cast<char*>(&order), sizeof order);
    switch (order.kind) {
      case Order::Kind::kFork: {
        const int member_id =
            ForkWithParameters(order.fork, payload.c_str() + sizeof order, &cluster);
        if (member_id > 0) return cluster;
        outcome.error_number = -member_id;
        outcome.SetText(member_id < 0 ? ff_get_last_error() : ff_get_fork_id(cluster));
        if ((order.fork.attributes.flags & guest_protocol::kCaptureOnly) != 0) {
          std::free(std::exchange(cluster, nullptr));  // It has no fork to close.
        }
        break;
      }
      case Order::Kind::kRemoveFile:
        ScheduleFileRemoval(order.removal_id, payload.substr(sizeof order));
        break;
      case Order::Kind::kRemoveSharedSegment:
        RemoveSharedSegment(static_cast<int>(order.removal_id));
        break;
      case Order::Kind::kWriteLog:
        dprintf(STDERR_FILENO, "%s", payload.c_str() + sizeof order);
        break;
      case Order::Kind::kExit:
      case Order::Kind::kExitWithoutMatch:
        RemoveScheduledFiles();
        WaitForSnapshotDetachment();
        // Not exit(3): the program's buffers and exit handlers belong to the tasks.
        _exit(order.kind == Order::Kind::kExit ? EXIT_SUCCESS : policy.no_match_exit_status);
    }
  }
}

}  // namespace flockfork
