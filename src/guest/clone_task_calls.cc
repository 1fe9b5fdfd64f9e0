// The task calls of a clone.
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <atomic>
#include <cerrno>
#include <cinttypes>
#include <cstring>

#include "guest/cluster_handle.h"
#include "guest/last_error.h"
#include "guest/malloc_ptr.h"

namespace flockfork::guest {
namespace {

using task_protocol::Call;
using task_protocol::Operation;

// Takes one of the handle's idle sessions for a call, or opens another.
class CloneCall {
 public:
  explicit CloneCall(ff_cluster& cluster) : cluster_(cluster) {
    for (auto& session : cluster_.tasks.idle_clone_sessions) {
      connection_.Adopt(std::atomic_ref(session.fd).exchange(-1));
      if (connection_.GetFd() >= 0) break;
    }
  }
  CloneCall(const CloneCall&) = delete;

  ~CloneCall() {
    int fd = connection_.ReleaseIfIntact();
    for (auto& session : cluster_.tasks.idle_clone_sessions) {
      if (fd < 0) break;
      fd = std::atomic_ref(session.fd).exchange(fd);
    }
    if (fd >= 0) close(fd);
  }

  // Reads the reply without its payload. Returns 0 or a negative errno value.
  int Execute(const Call& call, const void* payload = nullptr) {
    const Deadline deadline = Deadline(call.timeout_ms).Extend(kReplyGraceMs);
    int error = OpenTaskSession(cluster_, connection_, deadline);
    if (error == 0) error = connection_.Send(&call, sizeof call);
    if (error == 0) error = connection_.Send(payload, call.size_bytes);
    if (error != 0) return error;
    is_claim_ = call.operation == Operation::kClaimTask;
    if (is_claim_ || call.operation == Operation::kWaitTaskRedundant) {
      const auto undo_call = [](void* context) { static_cast<CloneCall*>(context)->UndoCall(); };
      connection_.WaitCancellably(deadline, undo_call, this);
    }
    return connection_.ReceiveReplyHeader(deadline);
  }

  DaemonConnection& GetConnection() { return connection_; }

 private:
  // The daemon itself returns a task that it could not send completely.
  void UndoCall() {
    const int fd = connection_.GetFd();
    shutdown(fd, SHUT_RD);
    guest_protocol::Reply reply;
    uint32_t unread_bytes = 0;
    const bool holds_task = is_claim_ && recv(fd, &reply, sizeof reply, 0) == sizeof reply &&
                            reply.error == 0 && reply.value != task_protocol::kNoTask &&
                            ioctl(fd, FIONREAD, &unread_bytes) == 0 &&
                            unread_bytes == reply.payload_bytes;
    connection_.Close();
    if (holds_task) ff_fail_task(&cluster_, reply.value, FF_TASK_RETURNED, nullptr);
  }

  ff_cluster& cluster_;
  bool is_claim_ = false;
  DaemonConnection connection_{cluster_.grant.socket_path};
};

}  // namespace

extern "C" {

int ff_claim_task(ff_cluster* cluster, ff_task* task, int timeout_ms) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  if (task == nullptr) return SetLastError(-EINVAL, "%s: task is NULL", __func__);
  *task = {};
  CloneCall call(*cluster);
  int error = call.Execute({.operation = Operation::kClaimTask, .timeout_ms = timeout_ms});
  const guest_protocol::Reply reply = call.GetConnection().GetReply();
  if (error != 0 || reply.value == task_protocol::kNoTask) return error;

  MallocPtr<void> input(std::malloc(std::max(reply.payload_bytes, 1U)));
  if (!input) {
    call.GetConnection().Adopt(-1);
    ff_fail_task(cluster, reply.value, FF_TASK_RETURNED, nullptr);
    return SetLastError(-ENOMEM, "%s: no memory for an input of %u bytes", __func__,
                        reply.payload_bytes);
  }
  error = call.GetConnection().Receive(input.get(), reply.payload_bytes);
  if (error != 0) return error;
  *task = {static_cast<uint64_t>(reply.value), input.release(), reply.payload_bytes};
  return 1;
}

int ff_complete_task(ff_cluster* cluster, uint64_t task_id, const void* output, size_t size) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  if (size > task_protocol::kMaxPayloadBytes) {
    return SetLastError(-EINVAL, "%s: size=%zu exceeds the limit of %" PRIu64 " bytes", __func__,
                        size, task_protocol::kMaxPayloadBytes);
  }
  if (output == nullptr && size > 0) return SetLastError(-EINVAL, "%s: output is NULL", __func__);
  return CloneCall(*cluster).Execute(
      {.operation = Operation::kCompleteTask, .task_id = task_id, .size_bytes = size}, output);
}

int ff_fail_task(ff_cluster* cluster, uint64_t task_id, ff_task_failure failure,
                 const char* reason) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  if (static_cast<unsigned>(failure) > FF_TASK_FATAL) {
    return SetLastError(-EINVAL, "%s: failure=%d is not an ff_task_failure", __func__, failure);
  }
  if (reason == nullptr || reason[0] == '\0') reason = "ff_fail_task was called without a reason";
  const size_t size_bytes = strnlen(reason, guest_protocol::kMaxErrorTextBytes);
  return CloneCall(*cluster).Execute({.operation = Operation::kFailTask,
                                      .code = static_cast<uint16_t>(failure),
                                      .task_id = task_id,
                                      .size_bytes = size_bytes},
                                     reason);
}

int ff_wait_task_redundant(ff_cluster* cluster, uint64_t task_id, int timeout_ms) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  CloneCall call(*cluster);
  const int error = call.Execute(
      {.operation = Operation::kWaitTaskRedundant, .timeout_ms = timeout_ms, .task_id = task_id});
  return error != 0 ? error : static_cast<int>(call.GetConnection().GetReply().value);
}

int ff_end_task_child(ff_cluster* cluster, int pid, int wait_status, const char* subject,
                      int can_reduce_children) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  struct {
    task_protocol::ChildExit exit;
    char subject[64];
  } payload{{pid, wait_status}, {}};
  const size_t subject_bytes = strnlen(subject, sizeof payload.subject);
  std::memcpy(payload.subject, subject, subject_bytes);
  CloneCall call(*cluster);
  const int error = call.Execute({.operation = Operation::kEndChild,
                                  .code = static_cast<uint16_t>(can_reduce_children != 0),
                                  .size_bytes = sizeof payload.exit + subject_bytes},
                                 &payload);
  return error != 0 ? error : static_cast<int>(call.GetConnection().GetReply().value);
}

ssize_t ff_find_file_after_task(ff_cluster* cluster, uint64_t task_id, char* buffer,
                                size_t capacity) {
  if (const int error = CheckHandle(__func__, cluster, Role::kClone); error != 0) return error;
  CloneCall call(*cluster);
  int error = call.Execute({.operation = Operation::kFindFileAfterTask, .task_id = task_id});
  if (error != 0) return error;
  const size_t size_bytes = call.GetConnection().GetReply().payload_bytes;
  if (size_bytes > capacity) {
    call.GetConnection().Adopt(-1);
    return SetLastError(-EMSGSIZE, "%s: capacity=%zu is too small", __func__, capacity);
  }
  error = call.GetConnection().Receive(buffer, size_bytes);
  return error != 0 ? error : static_cast<ssize_t>(size_bytes);
}

}  // extern "C"

}  // namespace flockfork::guest
