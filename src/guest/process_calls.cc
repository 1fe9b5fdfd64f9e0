// Task processes and scratch files of a clone.
#include "guest/process_calls.h"

#include <cerrno>

#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "guest/last_error.h"

namespace flockfork::guest {

int StartTaskProcess(ff_cluster* cluster, int stdout_fd, int channel_fd, uint32_t flags) {
  if (const int error = CheckHandle("ff_start_process", cluster, Role::kClone); error != 0)
    return error;
  guest_protocol::Request request =
      MakeRequest(cluster->grant, guest_protocol::Operation::kStartProcess);
  request.member_id = flags;
  request.offset = stdout_fd;
  request.capacity = channel_fd;
  DaemonConnection connection(cluster->grant.socket_path);
  int error = connection.Open(request);
  if (error == 0) error = connection.ReceiveReply(Deadline());
  return error != 0 ? error : connection.ReleaseFd();
}

extern "C" int ff_start_process(ff_cluster* cluster, int stdout_fd, int channel_fd) {
  return StartTaskProcess(cluster, stdout_fd, channel_fd, /*flags=*/0);
}

extern "C" int ff_wait_process(int process_fd, ff_process_usage* usage, int timeout_ms) {
  if (process_fd < 0) return SetLastError(-EBADF, "%s: process_fd=%d", __func__, process_fd);
  DaemonConnection connection(GetLocalSocketPath());
  connection.Adopt(process_fd);
  guest_protocol::ProcessUsage reply;
  const auto keep_process = [](void* context) {
    static_cast<DaemonConnection*>(context)->ReleaseFd();
  };
  const int error = connection.WaitCancellably(Deadline(timeout_ms), keep_process, &connection)
                        ? connection.ReceiveReply(Deadline(), &reply, sizeof reply)
                        : SetLastError(-ETIMEDOUT, "%s: the process still runs after timeout_ms=%d",
                                       __func__, timeout_ms);
  connection.ReleaseFd();
  if (error == 0 && usage != nullptr) *usage = {reply.cpu_us, reply.clone_peak_memory_bytes};
  return error;
}

extern "C" int ff_get_process_channel(const ff_cluster* cluster) {
  return cluster != nullptr && IsOwnedByThisProcess(*cluster) ? cluster->grant.channel_fd : -1;
}

extern "C" int ff_open_scratch_file(const ff_cluster* cluster) {
  int error = CheckHandle(__func__, cluster, Role::kClone);
  if (error != 0) return error;
  DaemonConnection connection(cluster->grant.socket_path);
  error = connection.Open(MakeRequest(cluster->grant, guest_protocol::Operation::kOpenScratchFile));
  if (error == 0) error = connection.ReceiveReply(Deadline());
  return error != 0 ? error : connection.ReceiveDescriptor(__func__);
}

}  // namespace flockfork::guest
