#include "job_files/job_file_connection.h"

#include "base/parallel.h"
#include "base/socket_io.h"
#include "job_files/job_file_limits.h"
#include "protocol/framing.h"

namespace flockfork {
namespace {

constexpr Duration kRequestTimeout = 60s;
constexpr uint32_t kNotificationTimeoutMs = 3000;
constexpr size_t kNotificationThreadCount = 16;

}  // namespace

void ServeJobFileConnection(int socket_fd, uid_t uid, const JobFileHosts& hosts) {
  proto::JobFileRequest request;
  UniqueFd fd;
  if (!ReceiveFrame(socket_fd, request, kMaxJobFileFrameBytes, kRequestTimeout, &fd).ok()) return;
  request.set_owner_uid(uid);
  std::vector<std::string> remote_hosts(request.hosts().begin(), request.hosts().end());
  const bool is_local = remote_hosts.empty() ||
                        std::erase(remote_hosts, "") + std::erase(remote_hosts, hosts.own_name) > 0;
  request.clear_hosts();

  proto::JobFileReply reply;
  absl::Status status;
  if (is_local) {
    status = request.has_mount_query()
                 ? absl::InvalidArgumentError("a mount query needs another host")
                 : hosts.run_locally(request, reply, fd);
  } else if (request.has_read() || request.has_mount_query()) {
    status = hosts.run_remotely(remote_hosts[0], request, reply);
  }
  const std::string data = std::exchange(*reply.mutable_data(), {});
  reply.set_data_bytes(data.size());
  reply.set_error_code(status.raw_code());
  reply.set_error_message(std::string(status.message()));
  reply.set_host(hosts.own_name);
  reply.set_min_free_disk_bytes(hosts.min_free_disk_bytes);
  // A failure means that the caller no longer waits.
  if (SendFrame(socket_fd, reply, fd.Get()).ok()) SendAll(socket_fd, data.data(), data.size());

  if (!request.has_removal() && !request.has_lifetime_ms()) return;
  request.set_timeout_ms(kNotificationTimeoutMs);
  RunInParallel(remote_hosts.size(), kNotificationThreadCount, [&](size_t index) {
    proto::JobFileReply ignored_reply;
    hosts.run_remotely(remote_hosts[index], request, ignored_reply).IgnoreError();
  });
}

}  // namespace flockfork
