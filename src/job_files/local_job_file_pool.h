#pragma once

#include <map>

#include "base/socket_io.h"
#include "base/unix_server.h"
#include "job_files/job_file_client.h"
#include "job_files/job_file_connection.h"
#include "job_files/job_file_store.h"
#include "protocol/guest_protocol.h"

namespace flockfork {

// For unit tests: the job files of several hosts, served by this process below `directory`.
class LocalJobFilePool {
 public:
  LocalJobFilePool(std::filesystem::path directory, const std::vector<std::string>& hosts)
      : directory_(std::move(directory)) {
    for (const std::string& host : hosts) {
      RestartHost(host);
      auto server = UnixServer::Start(
          GetSocketPath(host), std::bind_front(&LocalJobFilePool::ServeConnection, this, host));
      FF_CHECK(server.ok());
      servers_.push_back(*std::move(server));
    }
  }

  std::string GetSocketPath(const std::string& host) const { return directory_ / (host + ".sock"); }

  // Null while the host is stopped.
  std::shared_ptr<JobFileStore> GetStore(const std::string& host) {
    const absl::MutexLock lock(&mutex_);
    return stores_[host];
  }

  void StopHost(const std::string& host) {
    const absl::MutexLock lock(&mutex_);
    stores_.erase(host);
  }

  void RestartHost(const std::string& host) {
    const absl::MutexLock lock(&mutex_);
    stores_[host] = std::make_shared<JobFileStore>(directory_ / host, Clock::now());
  }

 private:
  absl::Status RunOperation(const std::string& host, const proto::JobFileRequest& request,
                            proto::JobFileReply& reply, UniqueFd& fd) {
    const std::shared_ptr<JobFileStore> store = GetStore(host);
    return store != nullptr ? store->RunOperation(request, Clock::now(), reply, fd)
                            : absl::UnavailableError("the host is stopped");
  }

  void ServeConnection(const std::string& host, UniqueFd socket, const PeerIdentity& peer) {
    guest_protocol::Request header;
    if (ReceiveAll(socket.Get(), &header, sizeof header) != 0) return;
    const auto run_remotely = [this](const std::string& name, const auto& request, auto& reply) {
      UniqueFd fd;
      return RunOperation(name, request, reply, fd);
    };
    ServeJobFileConnection(
        socket.Get(), peer.uid,
        {.own_name = host,
         .run_locally = std::bind_front(&LocalJobFilePool::RunOperation, this, host),
         .run_remotely = run_remotely});
  }

  const std::filesystem::path directory_;
  absl::Mutex mutex_;
  std::map<std::string, std::shared_ptr<JobFileStore>> stores_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<UnixServer>> servers_;
};

}  // namespace flockfork
