#pragma once

#include <filesystem>

#include "client/admin_client.h"
#include "map/parent/job_parent.h"
#include "map/resident/stored_parent.h"

namespace flockfork {

// The resident parent `name` of the calling user, attached or detached, on any host. Once a clone
// of it has run, a later parent of that name is not used.
class RemoteParent : public JobParent {
 public:
  // Uses only the daemon at `admin_socket_path`, so that no fork is ordered twice.
  RemoteParent(const std::string& admin_socket_path, std::string name,
               const std::string& image_id = "")
      : client_({admin_socket_path}),
        name_(std::move(name)),
        stored_(admin_socket_path, image_id) {}

  static std::shared_ptr<RemoteParent> ForImage(const std::string& admin_socket_path,
                                                const std::string& image_id) {
    return std::make_shared<RemoteParent>(admin_socket_path, /*name=*/"", image_id);
  }

  // After WaitForForkPoint, it is empty only for an attached parent. This object pins the image.
  std::string GetImageId() const { return stored_.GetImageId(); }
  StoredParent& GetStoredParent() { return stored_; }

  absl::StatusOr<proto::ProgramDescription> WaitForForkPoint() override;
  absl::StatusOr<std::string> ForkProgram(const map_protocol::ForkCommand& order) override;
  absl::StatusOr<std::string> FinishProgram(const SideEffects& effects) override;

 private:
  absl::StatusOr<proto::ProgramDescription> FetchDescription();
  absl::StatusOr<std::string> CallParent(proto::ParentCall call, uint64_t parent_id) const;
  // Returns whether the job continues with the attached parent that has the name now.
  bool AdoptSuccessor();

  const AdminClient client_;
  const std::string name_;
  StoredParent stored_;
  // Set by WaitForForkPoint.
  std::filesystem::path working_directory_;
  std::atomic<uint64_t> parent_id_ = 0;
  uint64_t program_hash_ = 0;
  bool is_in_container_ = false;
  absl::Mutex mutex_;
  std::vector<std::string> fork_ids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
