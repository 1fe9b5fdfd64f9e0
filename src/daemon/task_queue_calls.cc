#include "daemon/task_queue_calls.h"

#include "cluster/guest_error.h"
#include "protocol/task_protocol.h"

namespace flockfork {

absl::Status ServeOpenTaskQueue(const GuestCall& call, TaskService& tasks) {
  FF_ASSIGN_OR_RETURN(const std::string payload, call.connection.ReceiveMessage());
  ff_task_queue_options options{};
  payload.copy(reinterpret_cast<char*>(&options), sizeof options);
  constexpr uint64_t kAllFlags =
      FF_TASK_QUEUE_KEEP_IDLE_CLONES | FF_TASK_QUEUE_INPUT_LIMIT_PER_CLONE |
      task_protocol::kAwaitConfirmationFlag | task_protocol::kResetIfAbandonedFlag |
      task_protocol::kWaitForStoreFlag | task_protocol::kSingleRunFlag;
  if ((options.flags & ~kAllFlags) != 0) {
    return MakeGuestError(EINVAL, absl::StrFormat("flags=%#x has an unknown bit", options.flags));
  }
  FF_ASSIGN_OR_RETURN(const auto address, tasks.OpenStandaloneQueue(call.guest, options));
  return call.connection.SendReply(0, std::as_bytes(std::span(&address, 1)));
}

absl::Status ServeCloseTaskQueue(const GuestCall& call, TaskService& tasks) {
  FF_RETURN_IF_ERROR(tasks.FindStandaloneQueue(call.request.offset, call.guest).status());
  tasks.CloseStandaloneQueue(call.request.offset);
  return call.connection.SendReply();
}

absl::Status ServeAttachFork(const GuestCall& call, TaskService& tasks, ForkStore& forks) {
  FF_RETURN_IF_ERROR(tasks.FindStandaloneQueue(call.request.offset, call.guest).status());
  FF_ASSIGN_OR_RETURN(const ForkState state,
                      forks.ReadMember(call.request.fork_id, kParentId, GetStoreDeadline()));
  if (state.record.owner_uid() != call.guest.uid) {
    return MakeGuestError(EPERM,
                          absl::StrFormat("fork %s belongs to another user", call.request.fork_id));
  }
  if (state.record.task_queue_id() != call.request.offset) {
    return MakeGuestError(
        EINVAL, absl::StrFormat("fork %s was not made for this task queue", call.request.fork_id));
  }
  tasks.AttachFork(call.request.offset, call.request.fork_id, call.guest.uid);
  return call.connection.SendReply();
}

}  // namespace flockfork
