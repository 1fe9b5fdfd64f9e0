#include "map/resident/remote_parent.h"

namespace flockfork {

absl::StatusOr<proto::ProgramDescription> RemoteParent::WaitForForkPoint() {
  FF_ASSIGN_OR_RETURN(const std::string response, CallParent({}));
  proto::ProgramDescription program;
  if (program.ParseFromString(response)) return program;
  return absl::DataLossError("the description of the resident parent " + name_ + " is malformed");
}

absl::StatusOr<std::string> RemoteParent::ForkProgram(const map_protocol::ForkOrder& order) {
  proto::ParentCall call;
  call.set_fork_order(&order, sizeof order);
  return CallParent(std::move(call));
}

absl::StatusOr<std::string> RemoteParent::CallParent(proto::ParentCall call) const {
  call.set_version(map_protocol::kVersion);
  return client_.CallParent(name_, call.SerializeAsString());
}

}  // namespace flockfork
