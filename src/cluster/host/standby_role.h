#pragma once

#include "cluster/host/local_image.h"
#include "cluster/host/standby_files.h"

namespace flockfork {

// This host as a standby memory server of one fork. Its thread records the complete copy in etcd,
// and ends the role once the fork's record does not list this host. Thread-safe.
class StandbyRole {
 public:
  StandbyRole(const ClusterContext& context, ForkView& view, ForkAllocation& allocation,
              LocalImage& image)
      : context_(context), view_(view), allocation_(allocation), image_(image) {}

  absl::Status PrepareStandby(const proto::PrepareStandbyRequest& request);

  // Does not block.
  void NotifyStateChange(const ForkState& state);
  void StopThread() { thread_.StopThread(); }

 private:
  TimePoint RunStep();
  bool IsCopyUnrecorded(const proto::ForkRecord& record) const;
  void RecordCopyIfComplete(const std::string& fork_id);
  void EndRoleIfUnlisted();

  const ClusterContext& context_;
  ForkView& view_;
  ForkAllocation& allocation_;
  LocalImage& image_;
  StandbyFiles files_{context_.data_directory};  // Used only by `thread_`.

  absl::Mutex operation_mutex_;  // Also serializes the changes of ForkUsage::is_standby.
  TimePoint listing_deadline_ ABSL_GUARDED_BY(operation_mutex_);

  StepThread thread_{"ff-standby", [this] { return RunStep(); }};
};

}  // namespace flockfork
