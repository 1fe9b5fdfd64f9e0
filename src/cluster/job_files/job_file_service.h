#pragma once

#include <sys/types.h>

#include <memory>

namespace grpc {
class Service;
}

namespace flockfork {

class ForkTable;
class JobFileHandover;
struct ClusterContext;

// Keeps this host's job files, and relays its guests' operations to the other hosts. Thread-safe.
class JobFileService {
 public:
  JobFileService(const ClusterContext& context, const ForkTable& table);
  ~JobFileService();

  // Works as ServeJobFileConnection.
  void ServeConnection(int socket_fd, uid_t uid);

  JobFileHandover& GetHandover();
  grpc::Service& GetRpcService();

 private:
  class Server;
  const std::unique_ptr<Server> server_;
};

}  // namespace flockfork
