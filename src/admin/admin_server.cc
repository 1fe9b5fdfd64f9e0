#include "admin/admin_server.h"

#include "admin/admin_session.h"
#include "base/unix_server.h"
#include "maintenance/janitor.h"

namespace flockfork {

struct AdminServer::Parts {
  HostContext context;
  AdminOptions options;
  std::stop_source stop_source;
  std::shared_ptr<void> metrics_endpoint;
  std::unique_ptr<UnixServer> socket_server;
  std::unique_ptr<Janitor> janitor;
};

absl::StatusOr<std::unique_ptr<AdminServer>> AdminServer::Start(const HostContext& context,
                                                                const AdminOptions& options) {
  auto parts = std::make_unique<Parts>(Parts{context, options});
  if (options.metrics_port != 0) {
    FF_ASSIGN_OR_RETURN(
        parts->metrics_endpoint,
        ServeMetrics(options.metrics_address, options.metrics_port, options.paging_metrics));
  }
  const auto serve = [&owned = *parts](UniqueFd connection, const PeerIdentity& peer) {
    AdminSession(owned.context, owned.options, connection.Get(), peer,
                 owned.stop_source.get_token())
        .ServeRequest();
  };
  FF_ASSIGN_OR_RETURN(parts->socket_server, UnixServer::Start(options.socket_path, serve));
  parts->janitor = std::make_unique<Janitor>(context, options.retention, options.duties);
  return std::unique_ptr<AdminServer>(new AdminServer(std::move(parts)));
}

AdminServer::AdminServer(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

AdminServer::~AdminServer() { parts_->stop_source.request_stop(); }

}  // namespace flockfork
