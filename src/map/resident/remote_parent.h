#pragma once

#include <filesystem>

#include "client/admin_client.h"
#include "map/parent/job_parent.h"

namespace flockfork {

// The resident parent `name` of the calling user, on any host. Once WaitForForkPoint has returned,
// a later parent of that name is not used.
class RemoteParent : public JobParent {
 public:
  // Uses only the daemon at `admin_socket_path`, so that no fork is ordered twice.
  RemoteParent(const std::string& admin_socket_path, std::string name)
      : client_({admin_socket_path}), name_(std::move(name)) {}

  absl::StatusOr<proto::ProgramDescription> WaitForForkPoint() override;
  absl::StatusOr<std::string> ForkProgram(const map_protocol::ForkCommand& order) override;
  absl::StatusOr<std::string> FinishProgram(const SideEffects& effects) override;

 private:
  absl::StatusOr<std::string> CallParent(proto::ParentCall call) const;

  const AdminClient client_;
  const std::string name_;
  // Set by WaitForForkPoint.
  std::filesystem::path working_directory_;
  uint64_t parent_id_ = 0;
  bool is_in_container_ = false;
};

}  // namespace flockfork
