#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "maintenance/host_context.h"

namespace flockfork {

// Everything that operates a host apart from running forks: the socket of the `flockfork` command,
// the janitor and the metrics endpoint.
class AdminServer {
 public:
  // `context` is copied; what it refers to must outlive the server.
  static absl::StatusOr<std::unique_ptr<AdminServer>> Start(const HostContext& context,
                                                            const AdminOptions& options);
  ~AdminServer();

 private:
  struct Parts;
  explicit AdminServer(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace flockfork
