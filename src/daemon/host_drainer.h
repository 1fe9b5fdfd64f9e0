#pragma once

#include <atomic>

#include "cluster/job_files/job_file_handover.h"
#include "proto/control.pb.h"
#include "tasks/task_service.h"

namespace flockfork {

// Takes this host out of its `map` jobs while it is draining: suspends their clones, and hands over
// their files. It must live until the process exits. Thread-safe.
class HostDrainer {
 public:
  HostDrainer(const ClusterContext& context, const ForkTable& table, TaskService& tasks,
              JobFileHandover& handover)
      : context_(context), table_(table), tasks_(tasks), handover_(handover) {}

  // A ControlService::DrainHandler. The work continues without further calls.
  void HandleAnnouncement(proto::AnnounceDrainReply& reply);

 private:
  void VacateHost();
  void SuspendClones();

  const ClusterContext& context_;
  const ForkTable& table_;
  TaskService& tasks_;
  JobFileHandover& handover_;
  std::atomic<bool> has_thread_ = false;
};

}  // namespace flockfork
