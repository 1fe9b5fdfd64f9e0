#pragma once

#include "proto/control.grpc.pb.h"
#include "tasks/task_service.h"

namespace flockfork {

class PreemptionService final : public proto::ClonePreemption::Service {
 public:
  explicit PreemptionService(TaskService& tasks) : tasks_(tasks) {}

  grpc::Status PreemptClone(grpc::ServerContext* /*call*/,
                            const proto::PreemptCloneRequest* request,
                            proto::EmptyReply* /*reply*/) override {
    constexpr Duration kGracePeriod = 500ms;
    tasks_.PreemptClone(request->fork_id(),
                        {"it was preempted by another fork", kGracePeriod, request->may_freeze()});
    return grpc::Status::OK;
  }

 private:
  TaskService& tasks_;
};

}  // namespace flockfork
