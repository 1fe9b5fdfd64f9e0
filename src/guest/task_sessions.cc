#include "guest/task_sessions.h"

#include <cerrno>
#include <cstdio>

#include "guest/cluster_handle.h"
#include "guest/last_error.h"
#include "guest/malloc_ptr.h"

namespace flockfork::guest {
namespace {

using guest_protocol::Operation;

guest_protocol::Request MakeQueueRequest(const ff_cluster& cluster, Operation operation) {
  guest_protocol::Request request = MakeRequest(cluster.grant, operation);
  request.offset = cluster.tasks.queue_id;
  if (cluster.tasks.is_task_child) request.capacity = task_protocol::kChildSession;
  return request;
}

int ExecuteRequest(const ff_cluster& queue, const guest_protocol::Request& request,
                   Deadline deadline) {
  DaemonConnection connection(queue.grant.socket_path);
  const int error = connection.Open(request);
  return error != 0 ? error : connection.ReceiveReply(deadline);
}

}  // namespace

int OpenTaskSession(const ff_cluster& cluster, DaemonConnection& connection, Deadline deadline) {
  if (connection.GetFd() >= 0) return 0;
  int error = connection.Open(MakeQueueRequest(cluster, Operation::kOpenTaskSession));
  if (error == 0) error = connection.ReceiveReply(deadline);
  if (error != 0) connection.Adopt(-1);
  return error;
}

void CloseTaskSessions(ff_cluster& cluster) {
  TaskSessions& sessions = cluster.tasks;
  UniqueFd(sessions.submission.fd).Reset();
  UniqueFd(sessions.reception.fd).Reset();
  std::free(sessions.reception.partial_output);
  for (const auto& session : sessions.idle_clone_sessions) UniqueFd(session.fd).Reset();
  if (sessions.queue_id == 0) return;
  // Best effort: the daemon also ends the queue when its owner exits.
  ExecuteRequest(cluster, MakeQueueRequest(cluster, Operation::kCloseTaskQueue),
                 Deadline(kReplyGraceMs));
}

extern "C" int ff_open_task_queue(const ff_task_queue_options* options,
                                  ff_task_queue_address* address, ff_cluster** queue) {
  if (queue != nullptr) *queue = nullptr;
  if (options == nullptr || address == nullptr || queue == nullptr) {
    return SetLastError(-EINVAL, "%s: options, address and queue must not be NULL", __func__);
  }
  MallocPtr<ff_cluster> handle = AllocateZeroed<ff_cluster>();
  if (!handle) return SetLastError(-ENOMEM, "%s: no memory for the handle", __func__);
  DaemonConnection connection(GetLocalSocketPath());
  int error =
      connection.Open({.operation = Operation::kOpenTaskQueue, .payload_bytes = sizeof *options});
  if (error == 0) error = connection.Send(options, sizeof *options);
  if (error == 0) error = connection.ReceiveReply(Deadline(), address, sizeof *address);
  if (error != 0) return error;

  guest_protocol::ForkGrant grant;
  std::snprintf(grant.socket_path, sizeof grant.socket_path, "%s", GetLocalSocketPath());
  *handle = MakeHandle(grant);
  handle->tasks.queue_id = address->queue_id;
  *queue = handle.release();
  return 0;
}

extern "C" int ff_attach_fork(ff_cluster* queue, const char* fork_id) {
  if (const int error = CheckHandle(__func__, queue, Role::kConsumer); error != 0) return error;
  if (queue->tasks.queue_id == 0 || fork_id == nullptr) {
    return SetLastError(-EINVAL, "%s: queue must be standalone, and fork_id must not be NULL",
                        __func__);
  }
  guest_protocol::Request request = MakeQueueRequest(*queue, Operation::kAttachFork);
  std::snprintf(request.fork_id, sizeof request.fork_id, "%s", fork_id);
  return ExecuteRequest(*queue, request, Deadline());
}

}  // namespace flockfork::guest
